# `safe-to-stop` says yes for a host that backups need

**Open.** Found by a tester, a model, once on real hosts, and then shown in the simulator.

**How it showed.** A cluster had no host that met the rule of a class with `replicas: 1`, so its shards of that class were [vacant](bug-small-cluster-stops-backups.md). `safe-to-stop` said yes for the only replica of one.
Once that host was killed, the group's backup failed: "no reachable copy is known to be current". On the real hosts claims still worked, and after `SIGTERM` so did the backup.

**Cause.** `Departure` passes over a vacant shard, as it has nothing to lose and takes no writes. But a backup needs every shard to answer, and this one waits for its only replica like any other.

**Why it stays.** No fix was tried.

**Cost.** The group has no backups until the host returns, or is declared lost.

**Test.** `UnopenedShardTest.aHostThatIsCalledSafeToStopIsNotNeededForABackup`, which is expected to fail.
