# What a cycle costs

## The problem

Twice the bare SOFAJRaft machine is 27,000 to 31,000 cycles a core-second. Release 0.1.0 gave 16,100,
about 16% below `baseline`, for no known reason.

Two machines were used. The **quiet** one is that of [release 0.2's figures](performance-of-0.2.md), with four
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

## A second look: what stands in the way

A cycle took 54 µs on the quiet machine: the core threads 31 in Java and 6 in the kernel, the clients' threads
4 and 5, the disk threads 6, and the collector and compiler 2. Twice the peer is 37 µs.

This time the hosts switched among a throwaway build's variants every 0.35 s, in random order, for 90 s. The table
has those three kinds of thread together. One standard error is about 2.5%.

| Variant | µs a cycle | Cycles a second | |
|---|---|---|---|
| As it was | 58.2 | 70,100 | |
| **Files read through mappings** | **52.1** | **80,300** | Kept. 6 and 8% in two runs on the busy machine |
| [Prefetching for starting calls](../experiments/call-lookahead/README.md) | 58.1 | 70,900 | Dropped again; 5% on the busy machine |
| Both | 50.4 | 82,800 | Not clearly better than mappings alone |
| The clients' thread rests after each turn, up to 3 ms, while the core has a backlog | 56.8 | 70,000 | Dropped; with both of the above it gave 51.8 |
| It always rests 3 ms | 52.7 | 65,600 | Every call would wait longer |
| The log's writes start at least 2.5 ms apart | 53.2 | 72,900 | The same |
| No sync at all (not safe) | 55.3 | 71,100 | |

Mappings spare an activation its two system calls. They are used only while a host reads much and its files
are no larger than its heap may be. Otherwise an idle host would look hundreds of megabytes larger, and a
large store would read many pages from the disk for each that it wants. In whole runs, one each, the
build with mappings and that prefetching gave 20,000 cycles a core-second and 88,700 a second, against 18,600 and 79,800.
At 4,000 standard activations a second on the busy machine, with one core a host, local p99 was 15.3 and 13.6 ms
with mappings and 11.8 and 14.3 without. Those runs were too noisy to show a real fault: growing files were mapped
afresh each second, on the core thread. At 2,000 a second that held it for 7 to 9 ms in 6 of 36 seconds. Now only
files that have stopped growing are mapped, by other threads, and the longest of 36 was 1.5 ms. The gains above were
measured before that change.

### The budget

Stacks were sampled in all three servers, one run each, and sorted by their innermost frame. Sampling makes both
dearer: this build of Tenure, the one just named, took 50 µs without it, and the peer usually takes 74.

| µs a cycle | Tenure | SOFAJRaft |
|---|---|---|
| Writing and syncing files, with Tenure's disk threads | 9.0 | 5.7 |
| Socket calls | 10.3, of which 6.9 for clients | 6.3 |
| Event loops, framing, and passing work between threads | 6.4 | 10.4 |
| Building and parsing messages | 4.7 | 3.5 |
| Replication | 6.8, for 1,024 shards | 6.9, for one group |
| Making the log's entries | 3.2 | 45.6, nearly all in RocksDB |
| Finding and reading records | 7.9 | 0.2, in two arrays |
| Compaction | 0.9 | None |
| Sessions, admission, turns and grants | 7.0 | None |
| Collector | 0.9 | 0.8 |
| Compiler and the rest | 1.9 | 2.0 |
| **All** | **59** | **81** |

Tenure's whole lead is its log. Without their logs' entries the peer takes 36 µs and Tenure 56, and 16 of the
difference is work that the peer does not do.

### Removing the causes

[An unsafe build](../experiments/no-store/README.md) keeps records in a map on their primary, as the peer keeps
them in arrays: no index, no reads, and nothing to compact. The third sync, the sessions, the clients' thread and all
of replication stay. One run each; in the last two the clients' thread rested for half of the time, which was worth 2%.

| | µs a cycle | Cycles a core-second | Times the peer's 13,600 |
|---|---|---|---|
| As it was | 53.7 | 18,600 | 1.4 |
| 24 shards, not 1,024 (on another quiet machine, against 54.9) | 49.9 | 20,000 | 1.5 |
| No store | 43.0 | 23,200 | 1.7 |
| No store, and 24 shards | 35.1 | **28,500** | **2.1** |

So the miss goes with two things that the peer lacks and Tenure needs: records found on a disk, and many shards.
Their cost is mostly waiting for memory. With three hosts in one process on one busy core, the core threads took 35.5 µs
a cycle. The same code took 27.6 with 4,000 objects in place of 128,000, 25.1 with 6 shards, and 18.5 with both.

### The slow runs

Under this load the servers use about 4.2 cores whatever their speed, as a thread with time to spare only
makes smaller batches. The run that gave 12,900 used 4.3. So the figure follows the throughput, and that follows the
memory. Twelve processes that did nothing but copy 200 MiB arrays, at the lowest priority and on none of the hosts' cores,
were switched on and off like the variants above. While they ran a cycle took 176 µs, not 58, and throughput fell to
22,800. They slow the generator too. On the busy machine one build gave 22,300 and 30,200 within minutes.
A virtual machine's neighbours share its cache and memory, so they are enough to explain a slow run, though nothing
was recorded that proves it of that one.

### More failed tries

Builds and options were raced side by side on the busy machine, each with three hosts in one process, changing
cores every 0.4 s. Two copies of one build differed by up to 4%.

- **The clients' thread woke for every few bytes.** Wrong: it already slept only once in twenty cycles. Its turns are
  about a millisecond apart, and each reads and writes up to 16 connections.
- **Allocation is the cost.** Wrong: 11 KB more for each cycle, on top of its 20, added under 2 µs.
- **Fewer objects between a shard and its data** (a linked tail, lists without arrays, a hash that reads whole
  words) gave 7% of the core thread in one race and nothing in the next. Only the parts that left the code as plain stayed.
- **Starting waiting calls in the order of their shards** gave 3% on the busy machine and nothing on the quiet one.
  There are only four calls under way for each shard.
- **Java's options.** Other allocation prefetches, larger regions, more inlining and ordinary object headers gained
  nothing. The parallel collector, whose barriers are cheaper, saved 8% in both of two races. Its full collections grow
  with the index, and it gives an idle host no memory back.

## A regression that was not there

On a busy machine, every figure of `clients` took about half as long again as in an earlier run. Alternating with `3c4fd6c` on a
quiet one, three times each, the new code's medians were [as good or better](performance-of-0.2.md#interfaces). The commands
had looked slower too, and were not compared that way.
