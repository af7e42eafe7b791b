# The store's bookkeeping is flat, and its frames are unchanged

**Problem.** Flat out, the store's Java code was a fifth of a host's CPU and half of its garbage, and its files another sixth. A change made about a dozen objects: a decoded entry, a copy without its body,
a link in the tail, a line of the ledger, a copy for its echo and several rows. Each vouch wrote its replica's whole metadata, and each request for a sync walked 240 linked names.

**Roofline.** For a cycle, one host must copy 1.4 KB, checksum it once, hash three keys and update three rows: about 0.7 µs if the waits for memory overlap, and 0.5 more for the kernel to write it *(est.)*.

## What was decided

| Question | Options | Choice |
|---|---|---|
| The frame that a primary makes once | A new one with the key's hash; today's | Today's. Each log fills in 20 bytes and checksums the front again. The hash's secret is each replica's own, so sharing it meant a new index. No log is migrated, and 0.3.1 can be rolled back to |
| A tail's keys and heads | Read them from the log; keep them | Kept, in slots of one array. Otherwise damage could leave a running host with an entry that it cannot name |
| Heads in the index | 64 more bytes a row; the cache as it is | The cache. It would double the memory for a record, and a grant reads the log for its state anyway. Reading heads from the log is about 3% of the store's time |
| Vouches | 16 bytes a shard; a link in each replica's chain | A link, in about 15 bytes and a line of the ledger. Without it a lost frame of vouches would go unnoticed, and a rebuild would drop an acknowledged save |
| When a commit reaches the index | At once, after a hint to prefetch; in groups | In groups of 64 replicas, by the end of the turn or at the first read. Callers need no hint, and a backup never reads |
| Keeping 0.3.1 off such a log | A version in each segment; in the host's identity | The identity. The first was built, and it blinded every script that damages a log, as they look for that version. The second also stops 0.3.1 before it can [compact a loss away](bugs/placement/substitute-loses-its-copy.md) |

## What each change gains

[The store alone](../experiments/store-alone/README.md), for one host's part of a cycle, at 150 cycles a sync. The machine ran three times as many threads as it has cores, which slows every wait for memory.
Each figure is one run's median of nine laps, and each row adds to the one above.

| | Core's thread, µs | Garbage, KB | Written, KB | Replay, s |
|---|---|---|---|---|
| Before | 9.7 to 12.9 in six runs; median 11.5 | 7.5 | 2.24 | 0.4 to 0.9 |
| [Rounds](shared-flush.md) | 12.9, beside that 12.9 | 7.5 | 2.23 | |
| Flat appends, tails, ledger, echoes, roll call and reads | 7.9, 8.9, 9.7 | 2.7 | 2.23 | 0.8, 1.0 |
| Vouches in one frame | 7.2, 8.1, 9.3 | 1.5 to 1.9 | 2.18 | 0.8 |
| Commits that touch no entry; narrower echoes; replay in place | 6.9 to 10.1 in six runs; median 7.7 | 1.2 to 1.8 | 2.09 | 0.4 to 0.8 |

So garbage fell to a fifth, and time by only about a third. The vouch frame's time is within the noise here; its larger gain is in the replica, which no longer builds its metadata.
At one cycle a sync, garbage went from 45 KB to 10, the core's thread from 73 to 182 µs to 57 to 67, and the process from 362 to 562 µs to 250 to 362 (four runs each). Flat appends at first doubled the replay, which decoded each entry only to encode it again.

**What is left** has no peak. Of the process's time, the kernel's writes and flushes are 22%, reads 14%, commits 8%, appends 9%, second copies and parity 9%, and compaction 5%. Most samples sit on the first touch of a row, a frame or a replica.
The log is still half as large again as its changes: per cycle about 160 bytes of ledger, 160 of echoes, 130 of roll calls and marks, and 200 of compaction *(est.)*.
The ledger already names every frame, so a roll call that only said "the ledger is whole since here" could replace the names, their echo and half of each mark. That is a new format.

## A second pass

Flat out on three hosts, the store took 20 µs of a cycle's 88 and the disk 17. No method took more than 1.2. Together the changes below took the store alone from 6.6 and 7.0 µs to 5.6 and 6.2, side by side,
and its garbage from 1.7 KB to 0.7. They were not timed apart, so the table has each one's share of the profile.

| Change | Before | After |
|---|---|---|
| A small tail is copied at once. A promised frame had made every later one in its batch wait as an object | 3.5% | None |
| A compaction moves a record's bytes, and keeps its checksum (`Mover`) | 6.2% | 3.6% |
| The index's links lie apart from its rows, with a byte of each key; segments are found in an array; a read applies only its own replica's commits | 13.4% | 9.4% |
| Parity folds four sectors at a time; timed by itself | 76 ns a KiB | 55 |

So the store is still four times its roofline. What remains is the first touch of a row or a frame, and the second copies that damage needs.

| Not taken | Why |
|---|---|
| Heads in rows | The head's read is 0.7 µs of a cycle, and the row's own 1.7. Wider rows make the second worse |
| Touching a call's row ahead | It [lost twice](../experiments/call-lookahead/README.md) |
| Roll calls that lean on the ledger | Making the names is 0.2 µs of a cycle: too little for a new format |
| Choosing a mark's names with no branch | Built. 43 to 52 µs against 41 to 57, at two cycles a sync |

## A million records of 3 KiB

The store alone took 16 µs a cycle of its thread, and a replay 1.1 s of CPU. The longest task of a lap was 1 to 7 ms once files were used again. While the log grew it was up to 150 ms, on a machine so crowded that collections took 120.

| Problem | Change | Gain | Cost |
|---|---|---|---|
| A compaction read cold records on the core's thread | Other threads fetch the next 32 | With the cache dropped twice a second, time in tasks of over 1 ms fell from 163 to 348 ms a lap to 14 to 49 | |
| On 60 virtual machines, `pread` was a tenth of the shards' thread, and some of it waited for the device. Fetching began only once an eighth of the reads missed | A read that may not wait (`PageCache`) tells which to fetch, so that pays from one miss in 256. Copies fetch 64 records ahead | Not measured on those machines | Up to two system calls a record, while misses last |

**A wrong guess.** There, logs grew from 4.7 GB to as much as 13, and the first touch of fresh pages was 5% of all CPU. We blamed the rule that lets a roomy disk keep twice the garbage, and ended it for logs larger than the heap.
At 400,000 records that gave 373 files for 485, but 5.5 KB written a cycle for 4.4, and 13 µs for 11. And those disks were never roomy, so the rule had not applied. It is back.
The cause was that [compactions fell behind](dense-log.md).

## What lost

A round with the way there and back, 1 ms apart (`handoff.c`), less the pause's own 28 µs; one run on the same crowded machine:

| Way | CPU, µs | Wait, µs |
|---|---|---|
| **A disk thread** | **166** | 607 |
| `io_uring`, buffered writes | 232 | 550 |
| `io_uring`, the mark direct | 209 | 598 |
| `io_uring`, all direct | 203 | 658 |

A sync has no asynchronous path, so the ring hands it to a thread of its own. An earlier figure of 42 µs had left those threads out. Direct writes would also take the newest records out of the page cache.
