# A restore brought back an erased object once its cluster was abandoned

**Open. Found by** a model tester, on real hosts. Release 0.4.0 has it too.

**How it showed.** A game deleted a name and a minted id with `erase`. Their cluster was abandoned, and a restore of an earlier backup exited 0 with both back.

**Cause.** Only the tombstone knew of the erasure.

**Tried, and undone** (8f41ba37). The holder tells the id's directory keepers, who keep the mark beside the hint and hand it over with the slot. A restore of a class that has had a loss asks them.
An object that is made anew after a loss lacks the mark, and would pass for the erased one. So the mark has its era, and counts only against a backup of that era or an earlier one. A moment now has its latest object's era, and not its base's.

| Option | Why not |
|---|---|
| Ask for `--revive-erased` after a loss | That is most restores, and the option brings the objects back anyway |
| Acknowledge only once the keepers have it | No erasure would end in a cut-off cluster, or in one of two with the other dark |

**Why it was undone.** A model tester erased a name, abandoned its cluster, made the name anew and took a backup. After a restore from before the erasure, a restore of that backup exited 0 and left the new object out.
The first restore had written the directory's mark into the tombstone, without its era. Keeping the era there too is left to try.

**Test.** `ErasedMintTest.norOnceItsClusterIsAbandoned`, which is expected to fail.
