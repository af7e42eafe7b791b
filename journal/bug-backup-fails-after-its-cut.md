# A backup can fail after its cut, once a class has had a loss

**Fixed for an added cluster in a group of up to five. Otherwise the command makes another cut.** Found by a model that read the docs against the promises. It came with the fix that has a backup [record lost names through a handover](bug-backup-misses-moving-directory.md).

**How it showed.** In the simulator a shard was given up, a cut made, and a cluster added. The reading was refused: "clusters have come or gone since the cut". With no loss, the same cut was read whole.
A cut is promised to outlast changes of configuration.

**Cause.** Only the directory knows some lost names, and it is read last, with no cut. So `Backups.requireSameKeepers` failed the reading if the joined seats had changed.
A backup fails too if records that it has yet to read are given up.

**Fix.** It fails only if a cluster of the cut has lost a place in the directory: by leaving, or to a sixth cluster. Those that stay keep their entries. Then `tenure backup` deletes what it has written and begins again, twice at most. For the first cut to be read, the directory would have to be part of it, which was not tried.

The first version compared seats, and so failed every backup after a give-up of the directory alone, which is then kept under another seat. `ForgottenBesideARuinTest` showed that.

**Cost.** The backup takes longer, and is of a later moment. No wrong backup is written.

**Test.** `BackupsInAHandoverTest.evenIfAClassHasHadALoss`, and `orAClusterIsRetired`, which is expected to fail. `WholeAnswersTest.aBackupWhoseCut…` has the command, against a scripted host.
