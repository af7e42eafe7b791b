# A moment's restore emptied a later class without history

**Found by** a model tester. It needed no `--force`.

**Cause.** Whether a moment was whole was decided when it was built.

**Fix.** A moment's manifest says how many classes the group had, and the restore goes by the present ones. It empties a
later class that has history. It names any other, leaves it alone and needs `--force`. A moment that 0.4.0 built is known by having
no place in any feed.

**Test.** `MomentRestoreTest.itEmptiesALaterClassOnlyIfThatHasHistory`.
