# A clock decided whether a cluster's changes came before a base

**Found by** a review.

**How it showed.** With the archiver's clock ahead of the hosts', a moment lacked the first saves of a cluster that joined after the base. With it behind, a retired cluster's late batches replaced newer states.

**Cause.** A cut has no position for such a cluster's feeds, so the change's time was compared with the base's. That time was also taken after the cut.

**Fix.** A base names the clusters that had left. Those are passed over, and the changes of any other cluster outside the cut are later. The time is taken before the cut.

**Tried first.** Naming only those whose feeds had not ended. A model tester brought back a dark cluster whose feed had been [ended for it](dark-cluster-leaves-open-gap.md), and moments got its old states.

**What is left.** The clock still decides for a base of 0.4.0, and for a cluster that left and joins again before the next base. A row would need its seat, which is a new column.

**Tests.** `SoundnessTest.aClusterThatJoinsAfterABase…` and `andOneThatHadLeft…`, and `OutageTest.itsLateChanges…`.
