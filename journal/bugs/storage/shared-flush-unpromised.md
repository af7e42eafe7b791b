# A cluster did not reopen after a simulated power cut

**Found by** a model tester, once. Eight loaded hosts lost power, by a preloaded library that undoes every write which it has not seen synced. Four then took their disks for put back, and there was no leader two minutes later.

**Cause.** Since [shared flushes](../../shared-flush.md), a commit mark had no sync of its own on ext4. It was sent down with `sync_file_range`, and the log's `fdatasync` was trusted to flush the device's cache for both. The controller's log did the same.

A second model tester, who had not written the fix, built the audit's part `power-cut`, and ran it both ways:

| Build | The library keeps | Cuts | Result |
|---|---|---|---|
| 0.4.0, sharing flushes | What a sync of the same file covered | 2 | Damage after the first, and no leader 33 s after the second |
| 0.4.0, sharing flushes | Also what `sync_file_range` had awaited before any sync | 10 | Nothing lost |
| 0.4.0 on tmpfs, where it shares none | What a sync of the same file covered | 10 | Nothing lost |
| Fixed | The same | 20, twice | Nothing lost. Open within 7 s of each start |

So the failure comes from that one assumption, and goes if either side drops it. A second run of the first row failed too. Neither logged a disk as put back, as the first sighting had, so that message was not reproduced. No real device was cut.

**Was the simulation at fault?** For a recent ext4, by reading, yes: `ext4_sync_file` flushes the device, and the kernel's `writeback_cache_control.rst` says that a flush covers all completed writes.
But nothing promises that to a program. fsync(2) covers its own file, and sync_file_range(2) says that it gives no integrity at all. Older kernels without a journal could skip the flush, even for a file's own `fdatasync`, so the manual asks for a journal.

**Fix.** Every file that is written gets its own `fdatasync`: the store's, the controller's log, votes and marks. The code that shared flushes is deleted. Keeping it for kernels that are known to be safe would have rested on their source, and not on their word.

**Could a plain power cut look like disks that were put back?** Not at a reopening, even with the clock set back an hour at each of five cuts. A later rebuild could be misled: see [bug-clock-back-looks-copied](../rollbacks/clock-back-looks-copied.md).

**Cost.** See [cost-of-0-4-1](../../cost-of-0-4-1.md).

**Tests.** `FolderDiskTest.everyWriteWaitsForASyncOfItsOwnFile`, and `audit/run power-cut`.
