# A second export to one file ruined the first, which exited 0

**Found by** the backup tester, a model. The first file had a hole of zeros where about 1,200 objects belonged.

**Cause.** Both runs wrote `FILE.partial`, and the second truncated it. That also wiped what an earlier, failed export had left there.

**Fix.** Each run creates a file of its own, numbered if need be. A lock would have kept two runs apart, but not saved the earlier run's objects. The folder is synced after the rename.

**Cost.** Failed runs leave a file each, for the operator to delete.

**Test.** `ImportAndExportTest.anExportLeavesAloneWhatAnotherHasWritten`.
