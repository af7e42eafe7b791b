# A host with few busy replicas could not restart in its own heap

**Found by** a model tester, whose full host of 96 MiB ran out of memory at 68 MiB, and named no heap. With four shards it did so at 96 MiB too. 0.4.0 has the bug.

**Cause.** `Commits` applies committed entries once 64 replicas have some, or else at the end of the turn. A whole replay is one turn. So if fewer replicas had been written to,
every change since the last checkpoint stayed in the `EntryPool`, at 128 bytes each, and more while that grew. The check of the heap counts only rows, which were not yet made.

**A wrong guess.** That the check left too little room for the replay's buffers. A lower limit would only have refused hosts that can run.

**Fix.** They are also applied once one replica has over 256 waiting.

**Cost.** One comparison for each commit. It was not timed.

**Test.** `StoreSpaceTest.aReplayNeedsNoHeapForEachChange` left 18 MB after 100,000 changes of one record, and must leave under 4.
A real host now starts on that data, which 0.4.0 wrote, with 96, 76, 72 and 68 MiB. At 64 it stops and names a heap.
