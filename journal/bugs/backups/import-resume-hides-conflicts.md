# A resumed import exited 0, and never reported the lines that were left out

**Found by** the tester of the operator's tools, a model. Twenty names existed already, the host restarted, and the run was resumed at its printed line.

**Cause.** Only the verifying pass reports, and it skipped the lines before `--from-line` too.

**Fix.** `--from-line` skips only the loading.

**Cost.** A resumed run reads back the whole file, and creates any earlier line that is missing.

**Test.** `ImportAndExportTest.aResumedImportReportsWhatWasLeftAloneBeforeItsLine`.
