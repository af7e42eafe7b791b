# A restore left out another group's new object under an erased name

**Found by** a model tester, on real hosts.

**How it showed.** A group erased Ann. Play went on in a second group, which made a new Ann. A restore of its backup into the first exited 0 without her, even with `--revive-erased`.

**Cause.** A name's next object shows that it is new by the mark of the erasure, which it takes from the tombstone. The second group had no tombstone. And no host heard of `--revive-erased`.

**Fix.** Such a backup may also have the erased Ann, so nothing can tell. The command first lists the names that this group had erased before the backup was taken, and refuses if the backup has one without its mark. With `--revive-erased` it names them, and the hosts restore them, [unless that option stands in for an archive](../erasure/copy-revives-erased.md). A later erasure, or one of a minted id, still holds. Every restore says how many objects the hosts left out.

**Not taken.** Marks in a backup's list of deleted names would help only if the second group came from a backup after the erasure.

**Cost.** A restore of another group's backup first reads the group's present objects. Later fixes cover [a lost tombstone or a closed group](../recovery/lost-mark-misjudges.md), and [hosts of 0.4.0](../upgrades/old-hosts-bury-namesake.md).

**Test.** `ErasureTest.noRestoreBringsBack…`.
