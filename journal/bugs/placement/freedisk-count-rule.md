# Saves were acknowledged against a count rule on `freedisk`

Found by the operator's tester, a model. Under `at least 2 where freedisk > 192MiB`, saves went on while no host had that much
free, and `status` called every shard conforming.

**Cause.** The leader's disk readings are old, so each host objects for itself. But it objects only to a rule that excludes it
wherever the other replicas are, and a count rule excludes nobody by itself. Primaries skip `freedisk`, as they know no disk but their own.

**Fix.** `class apply` refuses a strict count rule that lets only some replicas be on one side of a bound. One that is already stored
still opens, and once the cluster runs 0.3.1 it is read as a rule for every replica, which implies it. So hosts object, warn the leader and keep
room as for any bound. `tenure place` still takes such rules, as its readings do not age.

**Not taken.** Having each member tell its primary which side of each bound it is on. That keeps the rule exactly, but is a
new part of the replication protocol.

**Cost.** A form of rule is gone. A stored one can move more replicas, or refuse saves, where the written rule would not; `exactly`
always refuses. The refusal says why. A backup that has one is [restored with another](../backups/old-backup-refused-for-its-rule.md).

**Test.** `DiskCountRuleTest`, `DiskCountTest`.
