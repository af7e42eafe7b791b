# The feed gave an object's new saves before those that were lost

**Found by** a model tester, on real hosts. After an abandonment and `acceptLoss`, a reader of `history tail` ended on the written-off state.

**Cause.** A creation by `acceptLoss` waited for no other cluster.

**Fix.** An object's first change in an era waits until every cluster has been read into that era. [`feed-misorders-restore`](feed-misorders-restore.md) has the mechanism and its cost.

**Test.** `SoundnessTest.aNewStartAfterALossWaitsForTheSavesThatWereLost`.
