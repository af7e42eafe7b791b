# A restore filled the heaps, and left the group closed

**Found by** a review, and shown in the simulator: 20 minted objects were restored into a heap that names had filled.

**Cause.** A heap is filled by records, whatever their size. Making room turns objects into tombstones, and a name's
tombstone and directory entry are never removed, since they keep epochs rising.

**Fix.** Before it closes the group, the command has every host check its share of the new records. It first asks as if
all were new. Only if that fails does it list the group and count exactly, so a backup that only replaces records still
goes into full heaps. The refusal names the heap that will do. Objects that are made between the check and the closing,
the tombstones of lost ids, and the standby copies of a class that the group lacks are not counted.

**Test.** `FullMemoryTest.aRestoreThatCannotFitIsRefusedAndNamesAHeapThatWillDo`.
