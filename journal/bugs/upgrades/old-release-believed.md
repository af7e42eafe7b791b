# Hosts of an older release were believed without evidence

**Found by** a fixer, a model, by reading what the fixes to "protected" and "safe to switch off" had left.

**Cause.** A leader before 0.3.1 sends no evidence, which counted as agreeing. And the host that is asked checks a change and gives the verdicts, so the new commands lost every guard at a host of 0.3.0, and `retire`, `abandon` and `give-up` at one of 0.2.0 too.

**Fix.** A cluster with older hosts protects no class. It is left out of the count for "safe to switch off", which needs one joined cluster's disk at least: a leader's, or the asked host's own. Hosts now name their own release. Every command that changes the configuration refuses one that does not, and `status` drops its two verdicts. Under a leader of 0.2.0, `status` asks each process once for its release.

**Not taken.** Counting an old cluster against "safe". No retirement in the first half of an upgrade would end.

**Cost.** Classes are listed as unprotected during an upgrade, and upgraded clusters are preferred as heirs and standbys to nearer old ones. A `--wait` at the retired cluster itself lasts to its limit if every joined cluster is old. An old host's preview still misses shards that are out of reach.

**Tests.** `GroupVerdictsTest.aClusterOfAnOlderReleaseIsNotTakenAtItsWord`, `OldHostTest`, `DescriberTest`.
