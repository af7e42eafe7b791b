# Writing less

**Problem.** An activation wrote 60 KB at the device, and its entries are 20.5. [At full size](where-the-time-goes.md) it was about 95 KB, an import wrote 4.6 times what it kept, and a read-back wrote 1,222 GiB. The goal was 30 KB.

**It is now 39 KB, so the goal is missed.** [What is left](#what-is-left) says why.

## Where the bytes went

Counters in the store told each write's kind; [the experiment](../experiments/writing-less/README.md) has them. The store alone, with 4.3 GiB live under a strict bound of 2 GiB, about 60 KB to a sync, and one run each. Figures are for each byte of entries:

| | Import: before | Now | Steady load: before | Now |
|---|---|---|---|---|
| Marks | 1.19 | 0.14 | 1.05 | 0.12 |
| Zeros ahead of the log's end | 0.87 | 0 | Up to 0.5 while it grows | 0 |
| Zeros in held files | 0.26 | 0.27 | | |
| Moved records | | | 0.64 | 0.41 |
| Checkpoints | 0.07 | 0.06 | 0.09 | 0.09 |
| Echoes, the ledger and partial pages | 0.18 | 0.18 | 0.18 | 0.18 |
| **All, with the entries** | **3.6** | **1.65** | **3.0** | **1.8** |
| Files, GiB | 5.1 | 5.3 | 13.4 | 9.7 |

So full size held no other cause. An import wrote each byte three times: as zeros, in the log, and in a mark. Each round of syncs also costs about 21 KB, whatever it holds: two pages of mark, the log's partial pages, and with no journal both files' inodes.
The run at full size made 25 million rounds in its import, and 16 million in its read-back, which is 320 GiB of the 1,222. The read-back is a grant and a release of each object, and such small entries take 2.6 times their size with their echoes and lines, and that twice with the marks.

## What each change gains

Six real hosts in two regions, at 5,500 activations a second on six cores, with a file system of their own. The ways were switched every 23 s. The machine was crowded, so waits and CPU moved more by themselves than by any change.

| Each adds to the one above | At the device, KB | Of it, marks | Moved | Local median, ms |
|---|---|---|---|---|
| Before | 55; 59; 55 | 16; 22; 20 | 4.9; 5.6; 4.5 | 24; 15; 20 |
| A heavy log's marks follow, and it writes no zeros ahead | 40 | 3.1 | 5.5 | 15 |
| Cold segments | 39; 38; 39; 40 | 2.8 to 3.2 | 5.3; 4.2; 4.5; 5.4 | 17; 15; 13; 13 |

That log is small and its disk roomy, so it has much garbage and moves little either way. The first and last runs with cold segments came right after a turn without them.

On 30 machines of four cores, at 67,000 a second, 0.5.0 wrote 66 KB for an activation, and a build with the marks' change and the loops' new rests wrote 35. Neither had begun to move much. Their imports wrote 317 and 271 GiB.

On 200 machines, with every change, one run against the earlier one. Saves of held objects are counted too.

| | Before | Now |
|---|---|---|
| The import, GiB | 4,040 | 2,519 |
| 20 s at 160,000 a second, GiB | 303 | 198 |
| KB for each activation served, of 400,000 offered | 62 | 51 |

That import still wrote 2.8 times what it kept, where the store alone writes 1.65. Its 20 million rounds explain about 0.4 more. The rest was not traced.

### A heavy log's marks follow their batches

A mark had a copy of its batch, so that the two could sync side by side. Without the copy it must come after. Three hosts at 4,300 a second, two turns each:

| The mark | KB | Local median; write's, ms |
|---|---|---|
| Has a copy of up to 128 KiB | 72; 57 | 4.0; 7.1 and 9.2; 13 |
| Goes with the next round | 44; 40 | 5.6; 9.2 and 14; 17 |
| **Follows on the disk's thread** | 44; 45 | 3.6; 4.2 and 8.2; 9.2 |

The last needs no turn of the shard loop between the two, and the loop wakes one thread where it woke two. 128 callers who wait for each answer made 9,150 to 10,362 cycles a second with the copy, and 9,208 to 10,298 without, in four turns each.

A log is heavy past 8 MB a second in batches of over 16 KiB (`Inflow`). Below that the bytes cost little, and one sync's wait is worth them.

**A mistake.** At first every such mark followed. A small disk has small segments, and each ends a batch, so batches could not grow to make up for it. The log then took half as much, and in a simulated flood its files grew to 134 MiB, for 53.
A mark now goes with the next round if a batch is already waiting (`HeavyLogTest.aBacklog…`).

**Cost.** A heavy log's answer waits for two syncs in a row, where one of up to 128 KiB waited for one. In the simulator, at 30 MB a second; mean waits in ms until a change is synced, and until it is sealed:

| A sync takes about | 0.5 | 2 | 4 | 10 |
|---|---|---|---|---|
| Before | 1.1; 1.9 | 4.7; 7.7 | 15; 21 | 39; 54 |
| Now | 1.9; 3.2 | 7.5; 12 | 15; 26 | 41; 66 |
| With the next round | 1.9; 2.6 | 7.6; 11 | 15; 22 | 39; 54 |

There a turn of the loop is free. So a slow device would do a little better with the next round, but the loop cannot tell a slow sync from its own late turn.

A power cut more often leaves a heavy log in doubt, as no copy mends the torn write. Damage to its last write is still never taken for a tear, but past what parity mends it costs the record or the replica, where the copy mended it. That was already so above 128 KiB.

### Two files are the least

The hope was one sync for a round. But an acknowledged write must leave a trace in two files, or the loss of one file undoes it unnoticed (`LogEndTest.aMissingSegment…`).

| Not built | Why |
|---|---|
| The mark in the log's file | It is lost with that file, or its end |
| A mark side by side, with a checksum in place of the copy | A write that was damaged then looks just like one that was torn |
| Rounds that alternate between two logs | Each syncs one file, but an answer waits for two rounds, so the syncs for an answer are the same |
| One flush for both files | [Linux does not promise it](bugs/storage/shared-flush-unpromised.md) |

### Cold segments

Most saves are replaced within seconds, and a record that must be moved has lasted. In one segment the two leave it half full, to be moved again. A model with the standard skew; bytes moved for each of the clients':

| Garbage left by a compaction, over the records | 0.375 | 0.5 | 0.75 | 1 | 1.5 | 2 |
|---|---|---|---|---|---|---|
| Mixed | 1.32 | 1.05 | 0.74 | 0.56 | 0.36 | 0.26 |
| **Apart** | 0.59 | 0.46 | 0.37 | 0.31 | 0.22 | 0.17 |

Choosing segments by age too gained nothing when mixed, and under 6% when apart. More garbage would have gained as much as keeping them apart. But files already outgrow the page cache, and on virtual machines the first touch of fresh pages was 30% of the disk's thread.

A second log would have needed a new format. So the log begins a segment, ends it after its header, and goes on in the next. A compaction fills the rest of that file, and points rows at a frame only once it has synced. Replay never reads it.
Release 0.5.0 would read such a log, but might not look past the file for an echo, so it waits for the cluster's floor.

**Cost.** One more round for each cold segment. A compaction that hurries, and a disk under 256 MiB, move records into the log as before.

### Files that are used again keep their size

With cold segments alone, files still reached 13.1 GiB, of which 5.1 were spares. Segments grow with the records, so each file of the import's start doubled when it was used again, and the number of files stayed. One of 8 MiB or more is now filled as it is: 9.7 GiB.

## The store's CPU

On 30 real hosts before these changes, the store was 35% of the shard loop, and no part of it was much over a quarter of that.

| Percent of the loop | | Now |
|---|---|---|
| Reading a grant's head and state | 9 | The same: two system calls, of about 5 µs each |
| Appending | 5 | The same |
| Applying commits | 4 | The same |
| Waking the disk's threads | 3.5 | One for each round of a heavy log |
| Echoes, the ledger and roll calls | 3 | The same |
| Parity | 2 | On the disk's thread |
| Compaction | 2 | A third fewer moves, which pass through no batch |
| The marks' copies | 1 | Gone from a heavy log |

After the marks' change and the parity's it was 33% of a loop that ran a sixth less, with the new rests. What remains is the first touch of a row, a frame or the kernel's tables, on a core that other threads have just used. The store alone took 1.8 to 2.3 µs of the loop for each KB of entries before, and 1.4 to 1.7 now, in one run each on a crowded machine.

On a host that was full, in a later run of three regions, it was 32%. Compaction took 8.6 points of that, two thirds of them for a checkpoint and its echo, and reads took 6. No method had more than 2.1.
Checkpoints half as often would save about 2 points *(est.)*, for a longer replay and more moves. A larger cache of heads would save under 1. Neither was built.

## What is left

Of the lab's 39 KB:

| | KB | What would cut it, and why it was not built |
|---|---|---|
| Entries | 20.5 | |
| 0.38 rounds | 8 | Fewer rounds, which the loop's rests decide. Numbers of variable length would fit most marks in one page, and save 1 KB for a new format |
| Moves and checkpoints | 5.3 | More garbage |
| Echoes | 3.3 | A fold no wider than one bad stretch needs would save about 1.3 *(est.)*. But an echo of a small batch is a plain copy, and restores any damage |
| The ledger and roll calls | 1.4 | A new format, for about half |

An import's held files could be made with `fallocate`, for a sixth fewer bytes. It happens once, and their first use would then cost what an append does.

## Tested

`HeavyLogTest` and `ColdSegmentsTest` cut the power, garble pages and purge. On eight real hosts, the audit's part `power-cut` was run with states of up to 700 KB, so that logs were heavy and had cold segments. Eight cuts tore 88 files, and lost nothing.
A model tester restarted loaded hosts 48 times, after cuts, kills and damage, and found nothing.

Releases 0.5.0 and 0.4.1 each opened a heavy log that the store alone had written with 0.5.0 as its floor, and read all 30,000 records. No host was rolled back under a heavy load.
