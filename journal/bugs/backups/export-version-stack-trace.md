# An export ended in a stack trace at a version over 2^53

**Found by** a tester of the commands, a model. An object imported at the largest version had been saved once more.

**Cause.** The export built its lines with the import's record, which checks the version.

**Fix.** It has a record of its own, with no check. An import still refuses such a line, by its number. It costs nothing.

**Test.** `ImportAndExportTest.aVersionPastWhatImportTakesIsStillExported`.
