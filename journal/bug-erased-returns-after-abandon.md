# A restore brought back an erased object once its cluster was abandoned

**Found by** a model tester, on real hosts. Release 0.4.0 has it too.

**How it showed.** A game deleted a name and a minted id with `erase`. Their cluster was abandoned, and a restore of an earlier backup exited 0 with both back.

**Cause.** Only the tombstone knew of the erasure.

**Fix.** The holder tells the id's directory keepers, who keep the mark beside the hint and hand it over with the slot. A restore of a class that has had a loss asks them.
An object that is made anew after a loss lacks the mark, and would pass for the erased one. So the mark has its era, and counts only against a backup of that era or an earlier one. A moment now has its latest object's era, and not its base's.

| Option | Why not |
|---|---|
| Ask for `--revive-erased` after a loss | That is most restores, and the option brings the objects back anyway |
| Acknowledge only once the keepers have it | No erasure would end in a cut-off cluster, or in one of two with the other dark |

**Cost.** A message to each keeper for an erasure, and a directory entry for an erased minted id. After a loss, a restore makes one more round for each object of the class.

**What is left.** An erasure that no surviving keeper heard of, as behind a cut or on release 0.4.0.

**Tests.** `ErasedMintTest.norOnceItsClusterIsAbandoned` and `butTheNextObject…`. `norIfItWasErasedBehindACut` is expected to fail.
