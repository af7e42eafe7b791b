# A backup did not say what was `LOST`

**Found by** the model that fixed [a related bug](restore-turns-lost-into-not-found.md).

**How it showed.** An object that was lost before a backup, and started again after it, was restored as deleted. In another group a lost name was new, and
a lost escrow `NOT_FOUND`, which a trade takes for "called off".

**Cause.** A backup had only what exists, and most lost objects have no record to save.

**Fix.** Each kind of loss is found by the trace that it leaves.

| Trace | In the backup |
|---|---|
| A tombstone that says so, or a last pointer to a seat that was written off | A line, once every seat has shown that it had nothing later at the cut |
| Only a directory entry | The same. Each shard's reading goes on into the directory |
| None: a minted id that never left its first home | A rule: the seats, and the ranges of hashes. The deleted ids under it get lines, since their tombstones are kept for good |

A restore writes a tombstone for each line. Another group keeps the rule in its configuration, and passes it on in its own backups.

**Not taken.** Treating another group's rule as a loss of seat 1, to reuse the salvage: that seat is joined, and a claim there creates at a blank without
asking. A flag in the head that says "started again": it cannot tell whether that was before the cut.

**Left,** and fixed later: [names with no trace](backup-misses-traceless-names.md), and [undoing a restore](undone-restore-keeps-losses.md).

**Cost.** Only in a class that has had a loss: the directory is read, and every seat is asked about each id that may be lost, once for each of its keepers.
On nine hosts of one machine, 60,000 objects and 60,000 lost names were saved in 4 s; 120,000 objects had taken 2 s. That was one run.
A backup with losses needs 0.3.1 on every host to be restored. The folder has one more file. With a loss its format is 2: a tester, a model, found that the command of 0.3.0 otherwise dropped the losses.

**Tests.** `LossesAcrossARestoreTest`, and `RestoreTest.whatWasLostIsLostInAnotherGroup`.
