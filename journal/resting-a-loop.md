# Resting a loop

## The problem

At the target's 133 activations a second on each host, a host is woken for nearly every packet and sync. A profile of 15 such hosts put half of their CPU in the kernel,
and most of the rest in code that had gone cold since the last wake-up. [An earlier try](gathering.md) at resting lost, since it slowed callers that wait for each answer.

## The race

[One build](../experiments/resting-loop/README.md) changed its option every 3 s, on a quiet machine of 32 EPYC cores with one disk. Each row is the median of one or two turns of one lab, so a tenth is noise.
CPU leaves the compilers out. The request path was still that of 0.3.1.

| 15 hosts, 2,000 activations a second | CPU, µs | Packets | Local p50, ms | p99 |
|---|---|---|---|---|
| Nothing waits | 5,225 | 55.6 | 6.2 | 14.2 |
| Turns 0.3 ms apart | 4,589 | 54.5 | 5.9 | 13.0 |
| **0.6 ms** | **4,112** | 52.2 | 6.3 | 13.2 |
| 1 ms | 3,954 | 50.2 | 7.5 | 14.3 |
| 2 ms | 3,228 | 43.8 | 10.8 | 21.7 |
| Syncs 2 ms apart | 5,304 | 55.3 | 6.3 | 15.9 |
| Sockets on `io_uring`, in another lab | 5,192 | 54.9 | 5.4 | 13.2 |

| Turns apart, ms | 0 | 0.3 to 0.5 | 1 | 2 |
|---|---|---|---|---|
| Nine hosts at 12,000 a second: CPU, µs; local p50, ms | 805; 9.0 | 785; 10.5 | 741; 9.7 | 674; 12.2 |
| Three hosts, 150 cycles in flight: cycles a second | 10,300 | 9,800 | 6,400 | |
| A lone caller: cycles a second | 200 | 122 | | |

## The first choice, since [undone](#the-rests-taken-out)

Turns began 0.6 ms apart, which is the most that no wait showed. The p99 matters more than the CPU, so the 2 ms that saves 38% stays out.

A lone caller loses two fifths by any rest, and neither the rate of wake-ups nor the busy share tells it from a crowd. The changes under way do. A host rests only for 20 ms after a call has found two or more
uncommitted, which a lone caller never causes, nor rivals for one object. The price is paid by a few dozen callers that each wait for their answer: by the table, 5 to 35% of their rate.

A rest ends at the next timer. The first form did not, but late timers are how the work scheduler tells a busy host, and repair would have got one slice of 0.1 ms in each turn.

`io_uring` gains nothing for sockets, since a packet's cost is TCP and the receiver's wake-up, and not the system call. It was not tried for the disk: it runs `fdatasync` on a kernel thread, which is the same hand-over,
and writes that need no such thread bypass the page cache that grants read from.

## Flat out

| Change | Effect |
|---|---|
| The clock stands still within a task | A cycle read it about 50 times, at 45 ns and 32 bytes each: 2 µs and 1.5 KB. The profiler blamed it for 9 µs, but most of that was neighbouring code's waits for memory |
| Starting 512 or 2,048 calls in a turn, and not 128 | A quarter fewer packets, and the same CPU: 81, 84 and 80 µs on a busy machine. Not kept |
| Reading calls without the generated parser | Not built. Parsing and writing them, states' copies included, are 2.4% of the CPU |

A clock that stands still is safe because the task is then one that took no time and whose output was late, as in the simulator. That holds only if its input came before the reading. A model that reviewed it found that
`Relay` read the clock before it took the other thread's calls; `RelayTest.noTaskSeesATimeFromBeforeItWasPassed` shows it.

## With the flat path

Commit b5af8b88 and release 0.3.1, by `bench/run --quick`, one run each on the quiet machine, with no ahead-of-time cache. CPU includes the compilers, a tenth of it.

| `light-load`, for an activation | CPU, µs | Packets | Flushes | Wake-ups | Local p50; p99, ms | The generator's lag, p99 |
|---|---|---|---|---|---|---|
| Release 0.3.1 | 5,682 | 67 | 11.6 | 61 | 4.9; 11.6 | 1.5 |
| Now | 3,553 | 51 | 6.7 | 35 | 3.9; 9.7 | 1.6 |
| Goal | 1,000 | 30 | 5 | | | |

`capacity` gave 13,400 activations a second on nine hosts, or 1,560 for each core. Release 0.3.1 was not run beside it.

Four labs side by side on one disk could not rank the Java options, so none was changed. In two rounds, cycles for each core-second were 6,200 and 10,000 with two threads, 11,000 and 10,600 with one,
and 12,300 and 11,000 with two and `-Xms1g`. So a larger first heap and a single thread are the next things to race, one lab at a time. The runs with the parallel collector failed, for a cause that was not traced.

## The rests, taken out

"No wait showed" had rested on one lab, in which an activation took 6 ms. Once it took under 4, and writes waited for a shared pulse, the rests were raced again:
commit f60606c8 with and without them, by `bench/run --quick --only light-load`, three runs each in turn on the quiet machine. Medians, with ranges.

| For an activation | Turns 0.6 ms apart | No rests |
|---|---|---|
| Local p50, ms | 3.8 (3.5 to 3.9) | **2.4** (2.4 to 2.6) |
| Local p99, ms | 10.6 (8.0 to 10.9) | **7.9** (7.1 to 8.1) |
| A write's p99, ms | 21.4 (18.2 to 22.5) | 16.9 (16.0 to 17.3) |
| CPU, µs | 4,070 (3,750 to 4,130) | 4,530 (4,340 to 4,770) |
| Wake-ups; flushes; packets | 30; 5.0; 47 | 39; 5.9; 49 |

A grant needs four turns in a row, and waited half a rest for each. So a tenth of the CPU was bought with 1.4 ms of every activation, and the wait matters more.
Two of the three runs with rests had the high p99, and in one of them the machine's own host was busy, so the p99's gain is less sure than the median's.
Hosts that are short of CPU were not raced, nor were separate machines, where a wake-up costs more.
