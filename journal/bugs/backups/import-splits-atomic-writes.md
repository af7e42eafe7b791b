# An import applied half of an atomic write

**Found by** a model tester. A backup's files were imported one by one.

**Cause.** A prepared part asked its decider before that was loaded, and was dropped.

**Fix.** `Settlement` finishes the transfers of all the saved lines before any is left out or loaded. A part is applied
only if the decider's line has the decision, and a letter goes only into its booking. Applying every sure part was
rejected, since another part may not be sure yet. The other side may be in the same file, in the same backup, or in a
file that `--with` names. Otherwise the import refuses, unless it is forced. Files with open tickets are read once more.

**Test.** `SavedTransfersTest.aBackupsFilesAreImportedInAnyOrder`.
