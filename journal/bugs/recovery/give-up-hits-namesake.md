# `config give-up` wrote off shards of another cluster of the same name

**Found by** the configuration and follow-up testers, both models.

**How it showed.** Run at a retired cluster with no leader, it was recorded against the rebuilt cluster of that name, which lost
a third of its objects.

**Cause.** The change named its cluster, and the name went to whichever cluster answered.

**Fix.** It carries the cluster's id, and [needs that cluster's controller](give-up-at-stale-host.md). So the earlier
cluster's shards can also be given up while both run. `status` no longer calls a name safe to switch off while an earlier
cluster of that name is needed.

**Cost.** None of its own.

**Test.** `WriteOffsTest.aGiveUpIsRecordedAgainstTheClusterThatAsked`.
