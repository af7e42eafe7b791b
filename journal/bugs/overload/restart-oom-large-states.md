# Hosts that had just saved 58 objects of 4 MiB could not start

Found by the core, storage and stress testers, all models, who each met it in their own way.

**How it showed.** The cluster rested for 10 s and was killed. All three hosts, with heaps of 256 MiB, ran out of heap at every start. The same
saves in eight shards did no harm.

The cause and the fix are those of [the run of large saves](restart-runs-out-of-memory.md).

**Cost.** That of the same fix.

**Tests.** `LargeTailTest.aHostStartsThoughEveryShardEndsInALargeSave`, and `LargeStatesTest.aTailLargerThanTheHeapOutlastsACompactionAndARestart`.
