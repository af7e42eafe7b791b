# `safe-to-stop` said yes for a host that backups need

**Found by** a tester, a model, once on real hosts, and then shown in the simulator.

**How it showed.** A cluster had no host that met the rule of a class with `replicas: 1`, so its shards of that class were [vacant](../backups/small-cluster-stops-backups.md). `safe-to-stop` said yes for the only replica of one.
Once that host was killed, the group's backup failed: "no reachable copy is known to be current". On the real hosts claims still worked, and after `SIGTERM` so did the backup.

**Cause.** `Departure` passed over a vacant shard, as it has nothing to lose and takes no writes. But a backup needs every shard to answer, and this one waits for its only replica like any other.

**Fix.** A vacant shard must have one complete copy elsewhere. It is not held to the other checks: its rules are never met, so no host could ever be stopped.

**Cost.** Such a host must be drained first, which copies a few marks.

**Tests.** `UnopenedShardTest.aHostThatIsCalledSafeToStopIsNotNeededForABackup`, and `itKeepsNoHostFromStopping` for three replicas.
