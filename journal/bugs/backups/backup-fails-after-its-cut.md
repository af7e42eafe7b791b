# A backup can fail after its cut, once a class has had a loss

**Fixed for clusters that are added or retired. After a new loss, the command makes another cut.** Found by a model that read the docs against the promises. It came with the fix that has a backup [record lost names through a handover](backup-misses-moving-directory.md).

**How it showed.** In the simulator a shard was given up, a cut made, and a cluster added. The reading was refused: "clusters have come or gone since the cut". With no loss, the same cut was read whole.
A cut is promised to outlast changes of configuration.

**Cause.** Only the directory knows some lost names, and it is read last, with no cut. A cluster that has handed entries over removes them, so the reading failed if the joined seats had changed.

**Fix.** A host removes no entry while it keeps a cut. Each page of entries says since which version its shard has removed none, from the marks that precede every removal. So the reading fails only if entries are really gone, as at a host that serves the directory and no shard of the cut.
A host of 0.4.0 does not say. Its pages count if no cluster of the cut has lost a place in the directory.

An earlier version compared seats, and so failed every backup after a give-up of the directory alone, which is then kept under another seat. `ForgottenBesideARuinTest` showed that.

**What is left.** A give-up, rebuild or abandonment can destroy records or entries that have yet to be read, and nothing can read those. If a class has had a loss, any of them fails the reading, even one that destroyed nothing of the cut. `tenure backup` then deletes what it has written and begins again, twice at most.

**Cost.** Entries that have been handed over stay until the backup ends.

**Tests.** In `BackupsInAHandoverTest`: `evenIfAClassHasHadALoss`, `orAClusterIsRetired` and `butItsEntriesStay…`. `orEntriesAreGivenUp…` is expected to fail. `WholeAnswersTest.aBackupWhoseCut…` has the command, against a scripted host.
