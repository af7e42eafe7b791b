# A last write that was zeroed whole, with both its marks, was undone

Found by the model that fixed [a bug beside it](K2-last-write-past-parity.md), by reading, and then shown in the simulator.

**How it showed.** On three members the last save was zeroed from its first byte and both marks were garbled, while the whole cluster was without power. The state before it was served.

**Cause.** With no mark, zeros after the last frame were taken for a clean end.

**Wrong guesses.** With only the members restarted it did not show, as [the voters remember](../../../docs/recovery.md#putting-disks-back) a later commit.
And it was thought that nothing else on the disk says that the log was longer. But each write overwrites the parity of the one before, so a log that really ends there still has that parity.

**Fix.** A log with no mark left must prove its end by that parity. If it cannot, that is a gap, and its replicas are dropped. Two more ways to the same answer were closed with it:

| | |
|---|---|
| The zeroed write began a segment, so the one before it ends well | A file with no header spoils the proof. Spares that were never used have a label, so they do not |
| The marks were deleted, which looked like a log of 0.2.0 | Roll calls say that the log has had a mark |

**What no host can tell.** In one run both marks are destroyed. In another a save begins a new segment, and then both marks are destroyed and that file is deleted. The disks are the same,
and so they are if a write is undone exactly. To refuse the second, the first would have to lose every sound record. These are [disks that were put back](../rollbacks/K6-rolled-back-disks.md).
The controller's log was not changed: a voter that loses its last record and both marks counts as such a disk too.

**Cost.** None on a sound disk. One that loses both marks and the last write's parity too drops its replicas, though its log may be whole.

**Tests.** `LastWriteTest.norIfItIsZeroedWholeAndBothMarksAreDestroyed`, which was expected to fail, and `LogEndTest.aWriteThatIsZeroedWithBothMarks…`.
