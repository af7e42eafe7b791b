# A clock decided whether a cluster's changes came before a base

**Found by** a review.

**How it showed.** With the archiver's clock ahead of the hosts', a moment lacked the first saves of a cluster that joined after the base. With it behind, a retired cluster's late batches replaced newer states.

**Cause.** A cut has no position for such a cluster's feeds, so the change's time was compared with the base's. That time was also taken after the cut.

**Fix.** A base names the clusters that had left. Those are passed over, and the changes of any other cluster outside the cut are later. The time is taken before the cut.

**Tried first.** Naming only those whose feeds had not ended. A model tester brought back a dark cluster whose feed had been [ended for it](dark-cluster-leaves-open-gap.md), and moments got its old states.

**Later, in 0.5.1.** The clock still decided for a cluster that left and joined again before the next base. Each row now has its `seat`, and a base the number of seats at its cut, so a later seat's changes are later.

**What is left.** The clock decides for a base of 0.4.0, and for such a return if an archiver before 0.5.1 wrote or merged the files. They never had those facts.

**Tests.** `SoundnessTest.aClusterThatJoinsAfterABase…` and `andOneThatHadLeft…`, `theSeatAndNoClock…`, and `OutageTest.itsLateChanges…`.
