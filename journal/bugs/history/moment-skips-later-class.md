# A moment's restore skipped a later class with history

**Found by** a model tester. A sword was then in two objects.

**Cause.** A partial moment selected only its base's classes.

**Fix.** A moment's manifest says how many classes the group had, and the restore goes by the present ones. It empties a
later class that has history. It names any other, leaves it alone and needs `--force`. A partial moment that 0.4.0
built has no such count, so its restore names every class that it lacks.

**Test.** `MomentRestoreTest.itEmptiesALaterClassOnlyIfThatHasHistory`.
