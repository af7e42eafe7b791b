# A rebuilt standby forgot its seal, and confirmed a write that the heir never read

**Found by** one of the core, configuration and follow-up testers, all models.

**How it showed.** A standby was sealed by a retired cluster's heir while one rack was down, and was rebuilt from that rack. The retired cluster's late write was acknowledged, and the heir granted the version before.

**Cause.** A seal commits on the members that a shard has.

**Fix.** A rebuilt cluster takes no copy for any list that it was on before, as if it had sealed them all. Joined holders have a later list, with its new seat. It still answers an heir, since copies need the full number of replicas. See [the shared fix](recover-two-owners.md).

**Not taken.** Seals on the full number of replicas: a rack that is down at a standby would then hold up another region's failover.

**Cost.** Holders commit their records again, as after any change of standbys.

**Test.** `RebuildTest.asAStandbyItClosesEveryListThatItMayHaveSealed`.

The audit's part `seal` tries it on real hosts.
