# A second backup into one folder destroyed a first that had exited 0

**Found by** the follow-up tester, a model, with two runs started together.

**Cause.** Both found the folder empty before they waited for a cut, and files were opened with truncation.

**Fix.** `BackupFolder` only ever creates files that do not exist, so the later run fails at its first. A marker file was not needed, and would have
kept a folder from being used again after a cut was refused. It costs nothing.

**Test.** `WholeAnswersTest.aBackupThatWaitedForItsCutLeavesAloneOneThatWasMadeMeanwhile`.
