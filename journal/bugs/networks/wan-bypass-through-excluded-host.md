# Copies to a standby passed an excluded host

**Found by** a model tester, on real hosts. By reading, 0.4.0 has it too.

**How it showed.** Under `host != h4`, two hosts lost their route to the standby of a protected class. After 7 s, h4's heap held 104 new states.

**Cause.** [The rule for bypasses](bypass-through-excluded-host.md) held only within a cluster.

**Fix.** It holds for any peer. For another cluster's host, it covers the classes that the sender may hold.

**Not taken.** Keeping an excluded host as the last resort. It would be used whenever the allowed host that was drawn had lost its route too.

**Cost.** If only excluded hosts still have the route, there is [no bypass](other-class-bars-bypass.md).

**Tests.** `LostRouteTest.copiesToAStandbyAvoidAnExcludedHostToo` and `evenIfNoOtherHasARoute`.
