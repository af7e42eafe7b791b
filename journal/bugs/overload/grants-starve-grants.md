# Grants that waited for a dark standby held up others

**Found by** a model tester, on real hosts. Large `survive: rack` activations were `OVERLOADED` for 4 s.

**Cause.** In a fix for 0.4.1, they shared one bound on memory.

**Fix.** Those that wait are bounded apart. [`frozen-cluster-grants`](../ownership/frozen-cluster-grants.md) has the mechanism and its cost.

**Test.** `TripsTest.grantsThatWaitForAStandby…`.
