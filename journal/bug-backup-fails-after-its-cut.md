# A backup can fail after its cut, once a class has had a loss

**Open.** Found by a model that read the docs against the promises. It came with the fix that has a backup [record lost names through a handover](bug-backup-misses-moving-directory.md).

**How it showed.** In the simulator a shard was given up, a cut made, and a cluster added. The reading was refused: "clusters have come or gone since the cut". With no loss, the same cut was read whole.
A cut is promised to outlast changes of configuration.

**Cause.** Only the directory knows some lost names, and it is read last, with no cut. So `Backups.requireSameKeepers` fails the reading if the joined seats have changed, as they also do at a retirement or a rebuild.
A backup fails too if records that it has yet to read are given up.

**Why it stays.** No fix was tried. The directory would have to be part of the cut.

**Cost.** The backup exits 1 and must be run again. No wrong backup is written.

**Test.** `BackupsInAHandoverTest.evenIfAClassHasHadALoss`, which is expected to fail. It covers the added cluster only.
