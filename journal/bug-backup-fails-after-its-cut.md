# A backup can fail after its cut, once a class has had a loss

**The command now makes another cut; the first still cannot be read.** Found by a model that read the docs against the promises. It came with the fix that has a backup [record lost names through a handover](bug-backup-misses-moving-directory.md).

**How it showed.** In the simulator a shard was given up, a cut made, and a cluster added. The reading was refused: "clusters have come or gone since the cut". With no loss, the same cut was read whole.
A cut is promised to outlast changes of configuration.

**Cause.** Only the directory knows some lost names, and it is read last, with no cut. So `Backups.requireSameKeepers` fails the reading if the joined seats have changed, as they also do at a retirement or a rebuild.
A backup fails too if records that it has yet to read are given up.

**Fix.** `tenure backup` deletes what it has written and begins again, twice at most. For the first cut to be read, the directory would have to be part of it, which was not tried.

**Cost.** The backup takes longer, and is of a later moment. No wrong backup is written.

**Test.** `BackupsInAHandoverTest.evenIfAClassHasHadALoss`, which is expected to fail. It covers the added cluster only. `WholeAnswersTest.aBackupWhoseCut…` has the command, against a scripted host.
