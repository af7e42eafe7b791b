# A restore dropped the waiting letter of an erased sender, and said nothing

**Found by** a model tester, on real hosts of 0.5.0.

**How it showed.** Ann's letter to Cy was in her outbox at a backup. It arrived, and the game erased Ann. A restore left her out, put Cy back to before the letter, and exited 0 with no `--force`.

**Cause.** There are two ways to be left out, by an archive's list and by the group's own mark. Only the first was judged. Erasures that an archive listed after the plan were not judged either.

**Fix.** `ErasureReview` judges both, and [again once no game can erase](../../one-plan-for-a-command.md).

**A moment had the opposite hole.** `history erase` removes the sender's rows, so its letter is in no line. The command now notes when each of its letters was waiting, and for whom. A moment of such a time names those receivers, and its restore needs `--force`.

| Not taken, for moments | Why |
|---|---|
| Look for later arrivals from erased senders | It reads the whole archive after the moment, and cannot tell which were sent before it |
| Keep the sender's rows without their states | An erasure would no longer be checked by finding no row |

**A mistake on the way.** At first a damaged file stopped the erasure at that note, with one object deleted and none listed. A model tester found it. The note is now tried again once the hosts are clean (`ErasureTest.aDamagedFileKeeps…`).

**Cost.** A look-up for each sender of a waiting letter, twice, and one more era. `history erase` reads each object's rows once more: 100 names over 34 files took 21 s, against 15 s, in one run each on shared cores.

**What is left.** Nothing was noted by earlier releases, nor of rows that had yet to reach the archive at the erasure.

**Tests.** `RestorePlanTest.theReceiverOfALetter…` and `aSenderThatIsErasedJustBefore…`, and `SoundnessTest.aMomentNamesTheReceivers…`.
