# A cluster that was retired while dark spoilt moments when it came back

**Found by** a model tester, on real hosts. Its last batch was archived late. Every moment from the latest base then had its old states, and players that had been deleted since, for ten of ten.

**Cause.** A fix for 0.4.1 ended its feed for it, so the next base did not list it as owing. It then passed for a cluster that had joined after that base.

**Fix.** Such a cluster stays owing. [`dark-cluster-leaves-open-gap`](dark-cluster-leaves-open-gap.md) has the mechanism and its cost.

**Test.** `OutageTest.itsLateChanges…`.
