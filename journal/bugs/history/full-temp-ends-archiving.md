# An archiver lived on and archived nothing

**Found by** a model tester. Its temporary folder was full for its first ten seconds.

**Cause.** zstd could not unpack its library. That `Error` ended a chore's thread, and nothing noticed.

**Fix.** The archiver exits with status 1. A class that failed to load cannot be tried again.

**Test.** `ChoreTest.anErrorThatEndsItIsHandedOn`.
