# A host ran out of heap at every start

**Found by** a review, and shown in the simulator: with 61 classes of 128 shards, a host that was restarted with a heap of
10 MiB held 19.

**Cause.** Only a class that has yet to open was held to the heaps. The store opens every replica and record that it has.

**Tried first.** An overdrawn host was made to sit out. It still held 17.9 MiB, as nearly all goes to the map and to the
replicas on its disk. Dropping those would cost copies.

**Fix.** `Footprint` counts replicas and records during the replay. At 80% of the heap the host stops, and names a heap
for the whole log, estimated from the part that it has read.

A host may hold few of a huge map's shards, so `ShardControl` also counts the map as it is loaded, beside what the store took.
The heap that it names has room for 64 classes, since the map may be loaded only in part. A heap that cannot even parse the
controller's snapshot still ends in an `OutOfMemoryError`.

**Test.** `ManyClassesTest.classesThatAreOpenAlreadyDoNotOverfillAHeap` and `norDoThoseThatTheHostHoldsNoShardOf`.
