# A backup forgot lost names while the directory changed hands

**Found by** the tester of the operator's tools, a model, as a lead from reading. Then shown in the simulator.

**How it showed.** A group with a lost name moved from one cluster to another. Its backup succeeded, and had no word of the name. Restored elsewhere, that is `NOT_FOUND` and not `LOST`.

**Cause.** Only the directory knows a name that never left a lost home. It is read last, with no cut, in the clusters that had objects at the cut. A retired cluster that had only the
directory left to hand over was not read. And one that was retired after the cut had dropped its entries by the time that it was read.

**Fix.** In a group with losses, the cut waits while a majority of any directory list is on its way out. The reading fails if [entries have been removed](backup-fails-after-its-cut.md) since.

**Not taken.** Reading the retired keepers too. An entry can leave one that is read late for one that was read early.

**Cost.** Only where a class has had a loss: a backup waits for such a handover.

**Tests.** `BackupsInAHandoverTest.aLostNameIsRecorded…` and `aBackupFailsIfTheDirectoryLeaves…`. Without the fix, both backups lacked the name.
