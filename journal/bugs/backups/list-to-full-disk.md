# A command exited 0 when its output could not be written

**Found by** the backup tester, a model, with `object list > FILE` on a full disk.

**Cause.** Java's print streams keep their failures to themselves, and picocli's writer hides them a second time.

**Fix.** `Output.print`, through which every result goes, asks after each one, on a writer that can tell.

**Cost.** A list piped into `head` now stops, with status 1.

**Test.** `ImportAndExportTest.aResultThatCannotBeWrittenIsAFailure`.
