# A host ran out of heap at every start

**Found by** a review, and shown in the simulator: with 61 classes of 128 shards, a host that was restarted with a heap of
10 MiB held 19.

**Cause.** Only a class that has yet to open was held to the heaps. The store opens every replica and record that it has.

**Tried first.** An overdrawn host was made to sit out. It still held 17.9 MiB, as nearly all goes to the map and to the
replicas on its disk. Dropping those would cost copies.

**Fix.** `Footprint` counts replicas and records during the replay. At 80% of the heap the host stops, and names a heap
for the whole log, estimated from the part that it has read. Each replica stands for one shard of the map, so a host that
has few of a huge map's shards is not covered.

**Test.** `ManyClassesTest.classesThatAreOpenAlreadyDoNotOverfillAHeap`.
