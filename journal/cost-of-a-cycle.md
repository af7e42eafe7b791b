# A cycle's cost in the store, the disk and the sockets, and why the log keeps its format

## The problem

A cycle costs about 80 µs on three replicas with one shard loop, and 100 to 110 with five. The goal is 35, and twice tuned Aeron Cluster's cycles a second on the same cores. [The quick path](quick-calls.md) had left the store, the disk's threads and the network as the largest shares. **Both goals are missed.**

## The floor, and the account

A cycle must take 11.5 KB through the kernel, checksum 4.1 KB twice, and touch its rows thirteen times. That is 5 to 6 µs *(est.)*.

One profile of three hosts with one loop each, at 41,000 cycles a second on a busy Xeon:

| Part | µs of 79 | Its largest pieces |
|---|---|---|
| The store | 24.6 | Rows 3.4, roll calls 2.0, building frames 2.0, the copy into a batch 1.6, parity 1.4, echoes 1.3, the ledger 1.6 |
| Replication and shards | 13.1 | |
| The disk's threads | 10.2 | `fdatasync` 3.8, `pwrite` 2.5, the JDK's copy 1.4, waking 1.7 |
| Records, ownership, gateway, meters | 9.3 | |
| The loops' sockets | 8.2 | The kernel 3.6; copies of batches 1.1 |
| The clients' threads | 6.5 | Parsing 1.9, the kernel 1.6 |
| Control, and the rest | 7.4 | |

The store alone took 9.7 µs of its thread for one host's part of a cycle. With states of 64 B and 4,096 records it took 6.4, and with 8 replicas and 1,000 records 4.3. **So nearly half is instructions,** where earlier entries had blamed only waits for memory. Keeping to AVX2 changed nothing (6.5).

## Three servers of eight cores

`bench/run --only eight-cores` is new. [The earlier runs](shard-loops.md#figures) had used half of their cores, and the suspect was the generator. It now has the parallel collector and a thread for each core, and the rate rose from 145,000 to about 175,000. The hosts then write 1.0 to 1.1 GB a second in every undisturbed run, with a quarter of the machine idle. So the next limit is most likely the one disk that all three share. That was not proved.

With five loops, the clients' threads cost 16 µs where they had cost 6.5, and the machine switches threads 160,000 times a second.

## Two changes, of which one was kept

A loop of five has about 205 busy replicas and batches of under 128 KiB. Both sizes met rules that were made for other loads.

| Change | Why it is safe |
|---|---|
| A round writes no roll call while a mark can name every replica that changed since the last two calls. Before, each round with over 120 replicas wrote one, and its echo | The mark then reaches back as far as the call would have. `LogEndTest` ruins 100 KB of log among 200, 240, 241 and 400 busy replicas |
| A loop that is over 70% busy copies no batch of over 16 KiB into its mark | The mark waits for the batch instead, as it does for any over 128 KiB |

765837f3 and 6f525755 in turn, on an earlier base and 32 EPYC cores. Both changes together:

| | Thousand cycles a second | For each core | Activation p99, ms | Seconds that the CPUs were kept waiting |
|---|---|---|---|---|
| Before | 147; 128; 182 | 8,980; 9,000; 10,090 | 79; 97; 32 | 69; 5; 4 |
| After | 180; 193; 179 | 10,160; 10,700; 10,100 | 42; 40; 54 | 13; 2; 3 |

The medians differ by 13% for each core. **But the best run before equals the worst after,** and the two slow runs lost time to other tenants or the disk. So the gain is between nothing and 13%.

Then each alone, switched every 3 s in three running hosts on the busy Xeon. They had one loop of 200 shards, about 73% busy. Medians of eight turns, which ranged over 15%:

| | µs a cycle | KB written | Thousand a second | Activation p99, ms |
|---|---|---|---|---|
| Neither | 79.5 | 10.7 | 39.6 | 27.5 |
| **Fewer roll calls** | **76.5** | 10.6 | 41.2 | 25.3 |
| No large copy | 79.4 | 9.7 | 39.6 | 30.3 |
| Both | 77.2 | 9.4 | 41.3 | 29.7 |

So the roll calls gain about 4%. Leaving the copy out saves bytes and no CPU, and lengthens the wait, so it is [an experiment](../experiments/no-copy-when-busy/README.md). **The other runs on eight cores below still had it,** and where the disk is the limit the product may now do up to a tenth fewer cycles a second.

## What lost

**Longer spacing, with one loop.** Running hosts switched options every 3 s on the busy Xeon; medians of five turns. The generator had one thread, which was 0.8 busy.

| Syncs at most; from a busy share of | Turns | µs a cycle | The disk's threads | KB written | Thousand a second |
|---|---|---|---|---|---|
| **3 ms; 80%** | | 80 | 10.1 | 10.2 | 41 |
| 6 ms; 80% | | 84 | 9.7 | 10.0 | 39 |
| 10 ms; 80% | | 88 | 10.9 | 10.3 | 35 |
| 6 ms; 50% | | 82 | 7.1 | 7.1 | 36 |
| 3 ms; 50% | 1.5 ms apart | 81 | 8.3 | 8.1 | 39 |
| 6 ms; 50% | 3 ms apart | 90 | 8.2 | 7.4 | 30 |

The loop's own cost did not fall with larger rounds. The 3 KB that went were the marks' copies, which led to the second change above.

**[Rests by the calls under way](../experiments/rests-by-calls/README.md).** With n calls open, a loop has at least n times 20 µs of work coming, so a rest of a tenth of that should not let it run dry. On 14 cores of the Xeon it saved 3% and cost no rate, but there the generator was the limit. On the EPYC, in turn, where other tenants spoiled the first pair:

| | Thousand cycles a second | µs a cycle | Of that, the clients' threads | Activation p99, ms |
|---|---|---|---|---|
| **No rests** | 43; 173; 175 | 206; 101; 100 | 40; 16; 17 | 134; 48; 41 |
| Rests | 98; 138; 107 | 123; 95; 92 | 15; 10; 12 | 89; 73; 50 |

It saves 7% of the CPU, and loses a fifth of the rate; the last run also had a slow disk. The guess was wrong, probably because a call crosses several threads that each rest, and then waits for the disk. Resting only the clients' threads gained nothing on the Xeon, and was not tried on the EPYC.

**Applying each commit at once,** to delete `Commits` and `RowLookahead`: the store alone took 14.3, 14.1 and 14.8 µs against 13.2, 14.1 and 13.5, each pair sharing one core. They stay.

## Not built

| | Bound | Why not |
|---|---|---|
| One copy of the bytes, in native memory | 2.5 µs: the JDK's copy and those of batches | Most of such a copy's time is the first read on another core, which the kernel's copy would then pay. A model's switch at 76f23d58 gave −4, −4 and +1% |
| Writing from the heap by a critical call | 1.4 µs | A write that waits for the disk would hold up every collection, and so the leases |
| Blocks that backups log whole | −19, −15 and −16% by that model's unsafe switch; 13% *(est.)* with a directory | A new log format, recovery and index, for a cycle of about 70 µs. It reaches no goal, and there was no time to have it tried with damage before it landed |

So **the stored format is unchanged, and the gain of blocks was not had in another way.** The ledger and the echo each say of every entry what the other mostly does, for 3 µs together. But only the ledger survives a bad stretch of over 16 KiB, and only the echo has the head, so neither can go.

## What deleting cost

The order of replicas' last frames is now a library's linked map, and the ledger's waiting lines are records. Side by side on one core, the first took the store alone from 13.4, 13.9 and 13.4 µs to 13.2, 14.1 and 13.5, and the second from 12.5, 13.0 and 13.4 to 12.2, 14.6 and 12.2. Neither shows in the time. **Together they add 0.5 KB of garbage on each host,** to a cycle's 16 to 20 KB on all three.

## Beside the peer

Tuned Aeron Cluster ran just before each run without rests, with its servers on the same cores and a warm-up of 12 s. Other tenants spoiled the first round, and took some time from the peer in the second.

| | Tenure | Aeron | Ratio | Goal |
|---|---|---|---|---|
| Thousand cycles a second | 43; 173; 175 | 75; 100; 98 | 0.6; **1.7; 1.8** | 2 |
| Thousand for each core | 4.9; 10.0; 10.1 | 17.4; 30.3; 27.0 | 0.28; **0.33; 0.37** | 2 |
| Activation p99, ms | 134; 48; 41 | 33; 30; 28 | | |

Tenure had 16,000 cycles in flight and the peer 4,000.

**One host with one replica,** in one run of `one-host` at 9e494616 on the busy Xeon:

| Cores; loops | Thousand cycles a second | For each core | Activation p99, ms |
|---|---|---|---|
| 2; 1 | 30 | 23.6 | 77 |
| 12; 8 | 243 | 27.6 | 37 |

That is 8.1 times, where the weaker generator had shown 2.5 to 4. The goal is seven times release 0.4.1 on two cores, which was not run beside it.

## What would reach twice the peer for each core

That is 17 µs, and the kernel alone now takes 12. No way of handling nine entries and three vouches singly fits in the rest, so it takes fewer of them, and backups that do not look at them. All figures here are estimates.

1. **One entry for a cycle.** A save that releases exists. A grant would have to need no entry: the primary commits a range of epochs ahead for the shard, and a new primary treats every object as possibly held until the sessions' leases have ended or their owners have spoken.
2. **Backups append a stream's blocks unread,** with one checksum, and build an index only at compaction or when they take over. Shards with the same members share a stream, so positions, acknowledgements and commits are one for each turn.
3. **The primary keeps heads in its rows,** and a call never leaves the thread that read it.

The primary's three calls might then cost 8 µs, the two backups 1, and the kernel 7. The first two steps both lengthen the wait after a failure, and the third doubles the heap for each record. Tenure ranks that wait above its cost, so this is a different product, and not a next step.
