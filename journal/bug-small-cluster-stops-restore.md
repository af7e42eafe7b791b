# Beside a class that a cluster cannot place, its hosts were not safe to stop, and no backup can be restored

**Found by** the tester of the rebuild's fixes, a model, three times of three on real hosts.

**Cause.** Such a class's shards were given empty replicas, so that backups and handovers can ask them. `safe-to-stop` and `drain` took those for shards that would stop saving.
A restore asks every shard of its classes whether it can save, and these never can.

**Fix, in part.** A vacant shard keeps no host from stopping, and stalls no drain.

**Open.** The restore waits, with the group open and unchanged, until the class's rules can be met in every cluster. No fix has been tried. By reading, a rebuild also drops the mark that a shard is vacant.

**Cost.** None.

**Tests.** `UnopenedShardTest.itKeepsNoHostFromStopping`, which failed before; `itHoldsNoRestoreUp` is expected to fail.
