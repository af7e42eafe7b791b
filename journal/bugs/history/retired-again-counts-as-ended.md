# A cluster that was retired twice counted as archived

**Found by** a model tester. A moment lacked two acknowledged saves, with no gap.

**Cause.** Its last file told of the first retirement's end. The tail made the same mistake, and so did not wait for a cluster that had joined again, which fits a misorder seen once in a storm.

**Fix.** Footers name each cluster's latest seat, and an end counts only for that one. A cluster that joined and left between two batches is noticed by its seat too. The tail believes only an end that nothing follows.

**Test.** `SoundnessTest.theEndOfAClustersFirstStayIsNotTheEndOfItsSecond` and `aChangeWaitsForAClusterThatHadEndedAndJoinedAgain`.

**Not taken.** Configuration versions, which hosts of 0.4.0 do not tell. An end that 0.4.0 stored counts for the cluster's last seat before the first newer file.
