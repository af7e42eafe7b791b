# The directory never heard of an erasure whose name was used again

**Found by** a model tester, on real hosts, in [the fix that tells the directory](erased-returns-after-abandon.md).

**How it showed.** In a short outage of the other clusters, a game erased Ann and made a new one. Much later her cluster was abandoned, and a restore brought the erased Ann back.

**Cause.** Only a tombstone owed the directory its mark.

**Fix.** So does the name's next object, which has the same mark. The tombstone's loose end finds it, or else a sweep, so a save checks nothing more.

**Cost.** Such an object tells the keepers again within an hour of each move.

**Test.** `ErasedMintTest.norIfItsNameWasUsedAgain…`.
