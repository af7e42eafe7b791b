# A host outgrows its heap if its cluster already has too many classes

**Open.** Found by the model that fixed [a bug beside it](bug-many-classes-crash-loop.md), by reading, and then shown in the simulator.

**How it showed.** A cluster had 61 classes of 128 shards, and one host was restarted with a heap of 10 MiB. It then held 19 MiB. The simulator only measures that; a real host would run out of heap.

**Cause.** Only a class that has yet to open is held to the heaps. Every host keeps the whole map and opens all its replicas, and a class cannot be removed. Larger heaps are the way out.

**Test.** `ManyClassesTest.classesThatAreOpenAlreadyDoNotOverfillAHeap`, which is expected to fail.
