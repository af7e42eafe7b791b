# A class's first writes reached hosts that its rules exclude

It was a cost of [vacant shards](../backups/small-cluster-stops-backups.md), and the model that made them listed it.

**How it showed.** In the simulator, a cluster gained its first hosts that met a class's rule, while repair was paused. The first state that was saved was on the disks of all three excluded hosts too. Without the pause that lasted only until the new hosts had copied the shard's marks.

**Cause.** The excluded hosts had the only complete replicas, so they stayed as leaving members, which get every write.

**Fix.** No primary saves [beside an excluded member](excluded-host-gets-new-states.md). That alone would make a paused repair an outage for the new class, which is why the bug had been left.
So `TablePlan` keeps the shard vacant, and refusing saves, until only placed hosts are members. `Gatekeeper` lets a vacant shard's copy ignore the pause and the throttle, since it is a few marks.

**Not taken.** Leaving such a class with no replicas: that stopped backups, retirements and rebuilds. Letting any small copy ignore a pause: it needs no mark, but a pause would then stop nothing in a small cluster.

**Cost.** The first save waits for one more plan and term. Vacant shards also follow a drain while repair is paused.

**Test.** `UnopenedShardTest.noStateReachesAHostThatItsRulesExclude`. It also demands that the first save succeeds under the pause.
