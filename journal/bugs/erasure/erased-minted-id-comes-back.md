# A restore brought back a minted object that a game had erased

**Found by** a model tester. It took 30 s between the erasure and the restore.

**Cause.** Only the tombstone had the mark of erasure, and a minted id's tombstone was forgotten. A restore also put the
object in its saved home without asking any other, and cleared all its other records.

**Fix.** An erased id keeps its tombstone and the pointers to it. A restore follows those from the first home before it
puts a minted object, and moves the mark to the first home. Its sweep does the same for every erased tombstone that it
meets, which covers ids that the backup lacks, and trails that a loss has broken.

**Cost.** An erased minted id keeps a record in each cluster that it visited, as a name does. A restore makes one more
request for each minted object. It holds once every host runs 0.4.1.

**Test.** `ErasedMintTest`.
