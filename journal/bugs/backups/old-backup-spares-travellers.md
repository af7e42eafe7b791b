# Restoring an older backup left alive some objects that were minted after it

**Found by** the tester of [the fix that caused it](../recovery/give-up-loses-travellers.md), a model: 4 and 16 of 800 objects, in two runs. It was never released.

**How it showed.** Minted objects were moving into a cluster as it gave up a damaged record. An earlier backup, taken by 0.3.0, was then restored in full. They were still granted, with their states.

**Cause.** Such a backup cannot say what was lost, so the restore leaves the records of whatever is lost now. It took those pointers for losses, though the states that they carry are now kept.

**Fix.** The restore asks what the backup asks (`Losses.isKept`), and so deletes them.

**Cost.** None.

**Test.** `RuinBesideAMoveTest.butTheyDoNotOutliveTheRestore…`, which was granted the later states before.
