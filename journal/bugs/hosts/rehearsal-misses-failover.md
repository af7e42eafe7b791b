# The rehearsal had no compaction and no failover

**Found by** a model's trace of what Java discards under load. A first compaction threw away the compiled code of `Log.isFullFor`, which every append runs, and a first failover that of the links and the shard map.

**Cause.** The start-up cache holds the profiles of a rehearsal. Its logs never filled a segment, so none was used again. It made two hosts slow, to cause an election and a failover, but its log showed neither.

**Fix.** Its hosts have a quota of 128 MiB, so their segments are small. It cuts its leader off for four seconds, which no patience outlasts.

**Cost.** None was seen: it took 119 to 126 s on three busy cores, and 120 before.

**Test.** None in CI, as a rehearsal takes minutes. [`bursts`](../../../experiments/idle-cores/README.md) counts the traps, and [the journal](../../bursts-of-compiling.md) has them before and after.
