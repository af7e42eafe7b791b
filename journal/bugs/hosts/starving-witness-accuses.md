# When a whole cluster began to starve, a healthy host could be set aside

Found by `StarvedHostsTest`, once commit marks had shifted its timing. It happened in 3 seeds of 100, with the marks and without.

**Cause.** A host allows for its own lack of CPU by how late its beats run, and those are 400 ms apart. Before the first late one, two witnesses that had stood still themselves could call a peer slow.

**A wrong guess.** Having the leader apply the cluster's grace changed only one of the three: that was still zero too.

**Fix.** A witness also allows for how late its 25 ms tick has run in the last second. None of the 100 seeds then set a host aside.

**Cost.** A host that has just stood still is slower to accuse another; not timed.

**Test.** `StarvedHostsTest.aStarvedClusterKeepsItsLeaderItsHostsAndItsOwners`.
