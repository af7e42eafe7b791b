# A cluster that could not place a class held up a rebuilt one

**Found by** the tester of the rebuild's fixes, a model.

**How it showed.** Beside a cluster of one host, all 16 objects of a class of three replicas were `UNAVAILABLE` after a plain rebuild. Rules that only one cluster's tags meet did the same.

**Cause.** Every seat is asked whether an object had left for it. Only a shard's primary answered, and that shard had never had one.

**Fix.** For a shard that never had a term, the controller's leader answers that its own seat has nothing (`record.UnopenedShards`). It first confirms that it leads, and that no host is active under an earlier
configuration. That holds for every survey, so a name whose directory entry was lost can be created too.

**Not covered.** A seat that the small cluster has inherited, whose records are elsewhere, and a small cluster that was itself rebuilt, which may have forgotten terms. [A later fix](../backups/small-cluster-stops-backups.md) opens such shards instead.

**Cost.** One more hop and one round of the voters, for such shards only.

**Test.** `UnopenedShardTest`.
