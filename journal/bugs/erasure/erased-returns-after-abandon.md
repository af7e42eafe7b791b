# A restore brought back an erased object once its cluster was abandoned

**Found by** a model tester, on real hosts. Release 0.4.0 has it too.

**How it showed.** A game deleted a name and a minted id with `erase`. Their cluster was abandoned, and a restore of an earlier backup exited 0 with both back.

**Cause.** Only the tombstone knew of the erasure.

**Fix.** The holder tells the id's directory keepers, who keep the mark beside the hint and hand it over with the slot. A restore of a class that has had a loss asks them, and treats a marked object as deleted in the backup.
Telling is a loose end, like a move: it is tried every 30 s until the tombstone, or [the name's next object](remade-name-forgets-erasure.md), says that all keepers have it. So a later primary's sweep finds it, and finds the erasures of 0.4.0 within the hour after an upgrade.

An object that is made anew after a loss lacks the mark, and would pass for the erased one. So the mark has its era, and counts against the group's own backup only if that is of that era or an earlier one. [Another group's era](../recovery/lost-mark-misjudges.md) decides nothing. A moment has its latest object's era, and not its base's.

**The first fix was undone** (8f41ba37). A model tester erased a name, abandoned its cluster, made the name anew and took a backup. After a restore from before the erasure, a restore of that backup exited 0 and left the new object out.
The first restore had written the directory's mark into the tombstone, without its era. Now it never leaves the directory.

| Not taken | Why |
|---|---|
| Keep the era in the tombstone too | It would have to go wherever the mark goes: into stamps, envelopes and backups' lines, which 0.4.0 refuses with a field that it does not know |
| Ask for `--revive-erased` after a loss | That is most restores, and the option brings the objects back anyway |
| Acknowledge only once the keepers have it | No erasure would end in a cut-off cluster, or in one of two with the other dark |

**The last option was taken after all, in 0.5.0.** If no keeper outside the cluster hears of the erasure before the loss, the rest of the group is as it would be without it, so nothing else could close that case. An erasure that does not end is better than one that is undone: it is [now `UNKNOWN`](../../erasing-in-one-call.md#how-many-keepers-must-know) until a majority has the mark.

**Cost.** Two requests to each keeper for an erasure, and an entry for ever for an erased minted id. After a loss, a restore asks every keeper about each object.

**Tests.** In `ErasedMintTest`: `norOnceItsClusterIsAbandoned`, `norIfItsHostsRestarted…` and `butTheNextObject…`. `anErasureThatSucceedsOutlastsItsCluster…` cuts the cluster off at nine moments of the call.
