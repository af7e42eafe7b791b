# A moment lacked objects that were imported in a trade

**Found by** a model tester. They were `NOT_FOUND` after the restore.

**Cause.** `Causes` took the `import` row for a step, whose cause never came.

**Fix.** An import or a restore needs nothing, and later steps of the tickets that it brings wait for no other side to
begin.

**Test.** `MomentRestoreTest.itKeepsAnObjectThatWasImportedInATrade`.
