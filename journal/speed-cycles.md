# What a cycle costs

## The problem

Twice the bare SOFAJRaft machine is 27,000 to 31,000 cycles a core-second. Release 0.1.0 gave 16,100,
about 16% below `baseline`, for no known reason.

Two machines were used. The **quiet** one is that of [Performance](../docs/performance.md), with four
cores a host. On the **busy** one each host had one core, and other work had the other 26.

## Measuring

Whole runs cannot show a gain of 5%. On the quiet machine the same release gave 15,700, 17,700, 18,500 and
19,400. On the busy one the cost of a cycle wandered between 50 and 99 µs within one run. So each small
change was switched on and off at random every 125 ms, in all three hosts together, and the core thread's
time for a call was compared between neighbouring intervals. That gives ±1.5% in 25 s.

In the release a cycle allocated 25 KB, wrote 6 KB, made 2.5 reads, and looked in the index 19 times: 4 to read
and 15 to commit. Of 50 to 63 µs on the quiet machine, the core thread took 35 to 41 in Java and 8 in
the kernel, the disk threads 5, and the collector 2 to 6. No Java method had more than 3% of the profile.

## Why it seemed slower than `baseline`

The release's own runs overlap `baseline`'s (18,400 to 19,900), so part of the gap was chance. What
clearly differs between its good and bad runs is G1's marking: 0.4 µs a cycle in the best, 2.8 in the
worst, and twice the time in pauses. In a later build's log, each marking shrank the heap to about 157 MiB, and the adaptive threshold
began the next within half a second. `-XX:-G1UseAdaptiveIHOP` ends that: the collector took 0.6 to 0.8 µs
in three quiet runs. That promoting after one collection, which came after `baseline`, sets it off is a guess.
On the busy machine one pair of runs had the two builds level, at 12,600 and 12,900.

## What was kept

| Change | Gain |
|---|---|
| Slices of 128 calls, not 256. A slice's data is still in the cache when it is sent to the backups | Of the core thread: 7.4% busy, 4.1% quiet. 64 was 2% worse than 128, and 1,024 3% worse than 256 |
| Commits are prefetched 64 at a time (`Prefetcher`) | 7.7% busy, as kept. Earlier forms gave 4 to 5% on both machines |
| A change's hash and sizes are worked out when it is logged. A commit makes one look-up, not two, and backups leave the recent heads alone | Not measured apart |
| Frames are parsed through one array. Protobuf copied each native buffer to a new one | Not measured apart; reading frames was 40% of all allocation |
| A small store keeps up to 32 segments of garbage | 5 to 10% fewer bytes written |
| Fewer `Async`s for a record's turn | Not measured apart |

## Result

| | Release | Now |
|---|---|---|
| Busy machine, one thread a host, three alternating pairs | 18,500; 16,400; 16,100 | **24,400; 28,600; 27,400** |
| The same: cycles a second | 39,000 to 49,000 | 62,000 to 71,000 |
| The same: activation p99, flat out | 118 to 139 ms | 82 to 92 ms |
| Quiet machine, with the clients' thread, one run each | 18,500 | **17,100** |
| The same: cycles a second | 63,400 | 71,900 |

"Now" also has the other speed work of the same days, such as [the slowest requests](speed-tail.md). The run in
which prefetching was switched on and off gave only 20,700.

**As a host with cores to spare runs, the goal is missed.** Its second thread costs 10 µs a cycle, over half
in the kernel, and the core thread was only 4 µs cheaper than the release's. That thread is there for the
p99, which matters more. Holding it to one turn ahead of the core, not two, saved nothing.

## Failed tries and wrong guesses

- **Prefetching would halve the cost.** A miss costs 180 ns on the busy machine, and 15 when sixteen overlap.
  But one loop that followed a replica's whole chain of references gained nothing, since each step waits
  for the last. Nor did steps given as lambdas: 75 ns each in a small test, against 21 in a plain loop.
- **Prefetching for starting calls and for sending batches** gained 4 to 8% on the busy machine and nothing on the
  quiet one (+0.2% and +2.3%). It reached through four packages, and was dropped.
- **Larger slices would be cheaper**, as [first thought](speed-overload.md). For the core thread they are dearer.
- **A young generation that fits in the cache** (20 MiB, serial) did not speed the core thread, and cost 15 µs in
  collections.
- **Compiling cold branches too** (`-XX:PerMethodTrapLimit=0`) gave 16,100 against 17,100, in one quiet run.

Not built: sending backups the primary's frames as they are. Frames hold each host's own addresses and
salt, and older hosts would need the old form too. Building and parsing batches is about a tenth of the time.
