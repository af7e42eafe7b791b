# A valid import stopped when a large state followed smaller ones

**Found by** the backup tester, a model. Each repeat ended in the same `TOO_LARGE`.

**Cause.** A batch was measured after an object had been added, so it could pass a request's limit.

**Fix.** It is measured before. It costs nothing.

**Test.** `ImportAndExportTest.theLargestStateMayFollowSmallerOnes`.
