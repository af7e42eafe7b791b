# A host outgrows its heap if its cluster already has too many classes

**Open.** Found by the model that fixed [a bug beside it](bug-many-classes-crash-loop.md), by reading, and then shown in the simulator.

**How it showed.** A cluster had 61 classes of 128 shards, and one host was restarted with a heap of 10 MiB. It then held 19 MiB. The simulator only measures that; a real host would run out of heap.

**Cause.** Only a class that has yet to open is held to the heaps. Every host keeps the whole map and opens all its replicas, and a class cannot be removed. Larger heaps are the way out.

**Attempt.** A host whose memory is overdrawn was made to sit out: it followed no change of the map, and so led and copied nothing. That failed.

| The host | Holds | Shards left between terms |
|---|---|---|
| As it is | 19.1 MiB | 0 |
| Sitting out | 17.9 MiB | 32 |
| Sitting out, and drained of all replicas first | 6.4 MiB | 0 |

So nearly all of it goes to the map and to the replicas that are on the disk, which the store opens before the host has heard of any map. A fix must open them on demand, and
still fails once the map alone is too large. Dropping them instead would cost copies. Neither was tried.

**Test.** `ManyClassesTest.classesThatAreOpenAlreadyDoNotOverfillAHeap`, which is expected to fail.
