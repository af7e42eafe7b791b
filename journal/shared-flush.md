# A mark shares its log's flush, and stays in its own file

**This was undone in 0.4.1,** since Linux does not promise what "Why it is safe" assumes: see [the bug](bugs/storage/shared-flush-unpromised.md). The rounds remain, but a heavy log's marks now [have no copy](writing-less.md).

**Problem.** No write is answered before a [commit mark](../core/src/main/java/io/tenure/core/store/package-info.java) has synced too. Each file had its own thread and `fdatasync`, so a small write cost two flushes and four wake-ups on a backup, and more on a primary.
At a light load marks were 23% of all CPU, and an activation made 18 flushes.

**The plan that was dropped** put two marks inside the segment's file. That needs a new format, and such marks are lost with that file. Today a newest segment that is deleted, zeroed or put back costs only the replicas that changed in it, since the mark names them.

A flush belongs to the device, not to the file. So the question was what it costs to send another file's pages down before it. One small write, in C (`experiments/store-alone/flushes.c`), on ext4 and a virtual disk; medians of nine laps:

| Way | CPU, µs | Wait, µs | Sleeps |
|---|---|---|---|
| The log alone, which is the floor | 53 | 130 | 2 |
| Log and mark, an `fdatasync` each | 102 | 267 | 4.1 |
| The mark by `O_DIRECT`, then the log's sync | 74 | 186 | 3 |
| The same, with the log's pages started first | 59 | 148 | 2 |
| **The mark by `sync_file_range`, then the log's sync** | **60** | **144** | **2** |
| The mark inside the log's file | 61 | 150 | 2 |

So the new format would have gained nothing. `O_DIRECT` is as good, but needs aligned buffers and the same call for the log.

**Why it is safe.** `sync_file_range` waits until the device has taken the pages. The log's `fdatasync` then flushes the device's whole cache: a file system cannot know which direct writes it has to cover, so it always does.
What that leaves out is the mark file's own metadata. So a mark rides only over blocks that this process has already written and synced, and only on ext4, which overwrites in place.
XFS does not, once `cp` has made a reflink of the file; nor do Btrfs and ZFS. There, and if the call fails, each file has its own sync as before.

**Rounds.** Up to 16 batches used to queue at the disk, so that no sync waited for the core's turn. Since marks came, that had bought nothing: the next mark waited for the core anyway, and a queued batch took a flush without one.
Now there is one round at a time: a batch with its mark, or a large batch with the mark of the one before. The mark and its roll call are made when the round begins, and not at each request for a sync.
Queued batches had shared their parity, and dropping that was a mistake: with syncs 150 µs apart, a wrong bit in the fourth record from the end was mended 15 times of 33, and not always.
A batch that gathers during a write now carries that one's parity on. Replay still reads logs that had a queue. The controller's log shares its flush in the same way.

**The primary's second mark still takes a round**, unless the next batch comes first. Writing both at once lets a crash tear both, so it needs a third file that holds an older mark.
Two bad marks beside a sound older one would then be what a crash leaves. Today two bad marks are known to be damage, and the log must prove its own end. So that would notice less, and was not built.

**Gain.** Six hosts at 133 activations a second each, one run each on a crowded machine:

| For an activation | Before | After |
|---|---|---|
| CPU of the disk threads, µs | 1,271 | 887 |
| Wake-ups | 62 | 38 |
| Median grant; write, ms | 8.3; 16.5 | 7.2; 14.1 |

[The store alone](flat-store.md) has more figures. Flat out it gains nothing.

## Cheaper rounds, and fewer

On ten virtual machines at a light load, the disk's kernel time and its threads' wake-ups were a quarter of all CPU. Each request to the device leaves the virtual machine.
The floor for a round is two waits: one for the two writes, and one for the flush.

**The inode.** With no journal, as on those machines, ext4's `fdatasync` also writes the inode whenever the file's time has moved. One round of 8 KiB and a mark of 12, in C (`experiments/store-alone/rounds.c`); means of 1,200 in turn, on a crowded machine:

| Way | CPU, µs | Wait, µs | Sleeps |
|---|---|---|---|
| As above | 141 | 682 | 3 |
| **Both by `sync_file_range`, then a sync of a file that never changes** | **106** | **489** | **2** |
| The same, naming the ranges | 103 | 493 | 2 |
| The mark by `O_DIRECT` | 119 | 509 | 2 |
| Both direct, in one `io_submit` | 92 | 489 | 2 |

Direct writes would save 14 µs more, and cost each grant a read from the device. The unchanging file (`DeviceCache`) is used only where ext4 has no journal, and only for blocks that this process has synced before.
With a journal there is nothing to gain. Rounds that follow each other at once gain only about 4%, most likely as the time then seldom moves.

**Batches of middling size** took two rounds, as a mark copied only 16 KiB: five saves of 3 KiB. It now copies up to 128 KiB. The files grow for that only after 32 such batches, and only with 256 MiB to spare.
Growing them at once was tried first. A small store then took five times the disk, and tests that aim damage past the mark's copy found it mended.

Each change alone, in the store alone, with the two builds side by side:

| Change | Load | Gain | Cost |
|---|---|---|---|
| A mark copies 128 KiB, with the inode's change | 20 cycles a sync; one run | The process: 72 µs a cycle to 54 | 2.6 KB written to 4.5 |
| Batches of up to 75 KiB write zeros ahead, not only those of 32 | 22 cycles a sync in a growing log; three runs | The disk's threads: 16.3 µs to 11.5 | 4.5 KB to 6.3, until files are used again |
| A mark waits for a batch that is being spaced | Not measured alone | One flush for each large batch of a host with no idle time | Up to 3 ms there |
| A file that takes small writes grows by calls of 32 KiB | 2 cycles a sync; three runs | None that shows | |

The last is for the page cache's large folios. Linux charged a host 110 KB for each small round, as it counts a whole folio as written.

**Tested** on a loop device with a volatile cache, whose power was cut seven times under saves, with a journal and without: every acknowledged save and both its marks were there.
No test cuts a real device's power.
