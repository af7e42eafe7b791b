# A cluster that could not place a class stopped backups, retirements and rebuilds

**Found by** the operations tester, a model. The model that [first let such a cluster answer](../recovery/rebuild-waits-for-small-cluster.md) had listed two more forms as not covered.

**How it showed.** A cluster of one host was added, or a class with a rule that no host of one cluster meets. Every backup then failed, and that cluster's retirement never ended.
Another cluster's rebuild granted nothing if the small one had been retired, had inherited a seat, or had been rebuilt itself.

**Cause.** Such a shard never had a primary, and only a primary answers a backup, a sweep, an heir or a survey. The first fix had the controller's leader answer one kind of survey in its place.

**Fix.** The shard opens. If the rules have never allowed it two hosts, the planner places it on any, and marks it as vacant: its rules are unmet, so it takes no state. A cluster's only host may open it alone. The leader's answer is removed.

**Not taken.** More answers from the leader: each kind of request would need its own, and an inherited seat's records are elsewhere.

**Wrong guess.** Borrowing hosts only for the first term. They could then never be drained or replaced, hence the mark.

**Cost.** An empty replica on hosts that the rules exclude. Once the rules can be met, those hosts are leaving members for a moment, and get its first writes. If all of them are destroyed, the shard is lost
like any other, though it had nothing. An heir that cannot place a class still cannot take over that class's objects.

**Tests.** `UnopenedShardTest`.
