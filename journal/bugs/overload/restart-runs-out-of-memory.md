# After a run of large saves, no host could start

Found by the core, storage and stress testers, all models, who each met it in their own way.

**How it showed.** Hosts with heaps of 256 MiB saved 200 objects of 1 MiB in 1,024 shards, and ran well. After a restart each ended in
`OutOfMemoryError` while it read its log.

**Cause.** A commit writes nothing, so a replay finds each quiet shard's last save uncommitted. A tail kept whole entries, so that was
one state for every shard at once. A running backup held the same for up to 2 s.

**Fix.** `Logged` drops an entry's state as it is made, so neither a tail nor a replay can keep one. The state is read from the log when it
is sent or written again; [the burst of releases](release-burst-failover-oom.md) has that part, and the cost.

**Test.** `LargeTailTest.aHostStartsThoughEveryShardEndsInALargeSave`, which measures a running backup and then the restart.
