# A class's first writes reach hosts that its rules exclude

**Open.** It is a cost of [vacant shards](bug-small-cluster-stops-backups.md), and the model that made them listed it.

**How it showed.** In the simulator, a cluster gained its first hosts that met a class's rule, while repair was paused. The first state that was saved was on the disks of all three excluded hosts too. Without the pause that lasts only until the new hosts have copied the shard's marks.

**Cause.** The excluded hosts have the only complete replicas, so they stay as leaving members, as after any change of rules. Leaving members get every write, though they do not count toward its acknowledgement.

**Not tried.** Refusing saves until they have left. The shard would have to remember that it was vacant after the planner has dropped the mark, and a paused repair would become an outage.

**Test.** `UnopenedShardTest.noStateReachesAHostThatItsRulesExclude`, which is expected to fail.
