# Spaced turns, while a host waits for a core

A loop with cores to spare now also [rests to make room](resting-to-make-room.md).

## The problem

A cluster of 450 hosts on virtual machines spent 10.2 ms of CPU on an activation, and most of it on wake-ups, packets and flushes that each served one change.
Turns that begin some milliseconds apart share those. But [rests were tried and taken out](resting-a-loop.md): where cores are free, they only add to every wait.
So a host must tell when CPU is what its calls wait for.

A model measured fixed rests at 76f23d58, in one cell of five real hosts on four busy cores, at 133 activations a second each. The spaced rows had patient signatures.

| Spacing | Packets | Flushes | Wake-ups | Hosts' CPU, ms | Median grant; write, ms |
|---|---|---|---|---|---|
| None | 56 | 22 | 114 | 3.0 | 1.9; 2.8 |
| Only sends, 2 ms apart | 30 | 20 | 101 | 2.6 | 3.6; 9.7 |
| Turns 2 ms apart | 31 | 7.2 | 34 | 1.6 | 6.1; 14 |
| 4 ms | 24 | 3.8 | 20 | 1.2 | 11; 28 |
| 6 ms | 21 | 2.6 | 14 | 1.2 | 16; 41 |

## The rule

Ten times a second a loop reads how long the kernel has kept it waiting for a core, for each time that it got one (`schedstat`). Its rest is twelve times
what that wait has over 150 µs, smoothed over about a second, and 6 ms at most. So a rest costs a few times what the turn had to wait anyway, and shrinks as it frees the cores.

| It does not rest | Why |
|---|---|
| Under 150 µs of waiting | An idle virtual core takes that long to wake. Going by the share of time spent waiting would count those wakes |
| While its process gets over half of its processors | It then waits for its own compiler or disk threads, and the cores are its own |
| Unless entries of different shards meet in its log | A lone caller has nothing to share, and would wait four rests for a grant |
| While a timer or task is due | Slices of work follow each other as before |

`Lag` takes the rest off a timer's lateness, and a host allows its peers twice its own rest before it calls them slow. From 2.5 ms on, entries no longer wait for [the pulse](pulse.md), and saves' signatures are patient.

## The race

[One build](../experiments/spaced-turns/README.md) changed its option every 8 s, on a busy machine. Five hosts shared the cores with the load. Each figure is the median of two turns, for an activation with its
writes and release. CPU leaves out the compilers.

| Two cores, 800 a second: saturated | Mean rest, ms | CPU, µs | Packets | Flushes | Wake-ups | Local p50; p99, ms | Write p99 |
|---|---|---|---|---|---|---|---|
| No rests | 0 | 1,262 | 15.1 | 2.7 | 13.9 | 38; 86 | 193 |
| Always 4 ms, patient signatures | 3.9 | 1,233 | 14.4 | 2.2 | 11.4 | 32; 67 | 133 |
| Twelve waits | 5.3 | 1,143 | 13.1 | 1.8 | 9.4 | 39; 81 | 152 |
| **Twelve waits, patient signatures** | 5.1 | **1,082** | 12.7 | 2.0 | 9.8 | 36; 70 | 137 |
| Thirty waits, patient signatures | 5.6 | 1,024 | 12.6 | 1.9 | 9.6 | 35; 60 | 121 |

| Three cores, 665 a second: about 80% busy | Mean rest, ms | CPU, µs | Packets | Flushes | Wake-ups | Local p50; p99, ms | Write p99 |
|---|---|---|---|---|---|---|---|
| No rests | 0 | 2,316 | 38.6 | 8.7 | 43 | 8.1; 30 | 52 |
| Always 4 ms, patient signatures | 3.9 | 1,498 | 21.2 | 3.6 | 18 | 12.5; 21 | 45 |
| **Twelve waits** | 0.4 | 2,810 | 44.8 | 13.1 | 62 | **4.2; 16** | 34 |
| Six waits, patient signatures | 0.3 | 2,651 | 41.7 | 12.4 | 60 | 4.9; 17 | 31 |

The rule alone saves 9% of the CPU on saturated cores, and patient signatures 5% more. Where there is room it hardly rests, and a grant takes a third of what a fixed rest gives.

**Read these with care.** The compilers still took half of the saturated lab's cores. In the second lab the turns without rests waited four times as long for a core as the others, and batched more.
They were its first and last, and the cause was not traced, so that row shows no gain. Thirty waits did no worse than twelve, and were not tried where there is room.

**A wrong guess** was that rests would take a saturated machine from 56 packets to 21. Waiting for a core gathers work by itself: with no rests there were 15. What rests add is less, and is mostly in the tail.

## What stays

The design was to delete the pulse, and to space sends by 2 ms in its place.

- Spaced sends were not built. By the first table they double a grant on a host that has cores to spare.
- The pulse stays for hosts that do not rest. Three hosts flat out on a quiet machine of 32 EPYC cores, in turn:

| | µs a cycle | Local p99, ms |
|---|---|---|
| With the pulse | 89; 115; 92 | 34; 59; 42 |
| Without | 90; 122; 116 | 44; 75; 56 |

Time stolen from a whole virtual machine is not in `schedstat`, so noisy neighbours alone start no rest. The simulator does not rest: to the protocols a rest is one more delay.
