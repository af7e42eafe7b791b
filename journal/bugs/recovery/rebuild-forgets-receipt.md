# A rebuild opened a shard that was known to have been put back

**Found by** the tester of the rebuild's fixes, a model.

**How it showed.** A shard was lost because its only disk was behind a [receipt](../rollbacks/K6-rolled-back-disks.md). After a rebuild its older state was served.

**Cause.** Receipts were passed over after a rebuild, since a survivor may have missed a short-handed term.

**Fix.** They still count against any disk that reached their term.

**Cost.** None.

**Test.** `RolledBackShardTest.aRebuildDoesNotOpenIt`.
