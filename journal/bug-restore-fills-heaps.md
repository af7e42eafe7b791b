# A restore cannot make room in heaps

**Open.** Found by the model that [made room on disks](bug-restore-fills-disks-stays-closed.md), by reading, and then shown in the simulator.

**How it showed.** A backup of 20 minted objects was restored into a group whose heap had since been filled with names. The group closed, and the restore could not save.

**Cause.** A heap is filled by records, whatever their size. Making room turns objects into tombstones, and a name's tombstone and directory entry are never removed.

**Why it stays.** Those keep epochs rising, so dropping them is no small change, and was not tried. To refuse a group with full heaps before closing it would also refuse a backup that only replaces records, which needs no room. The way out is a larger heap or more hosts, and then the same command.

**Test.** `FullMemoryTest.heapsNeedNotHoldABackupBesideWhatItReplaces`, which is expected to fail.
