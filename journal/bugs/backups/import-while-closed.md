# A closed group took imports, and a repeated restore left some of them

**Found by** one of the backup, combinations and follow-up testers, all models.

**How it showed.** An import ran between two runs of one restore, and exited 0. The objects in the shards that the first run had
swept stayed.

**Cause.** Imports did not look for a restore.

**Fix.** They carry [the era fence](late-move-after-restore.md), and only an active host creates an object, since any other
may have missed the closing.

**Cost.** An import is `UNAVAILABLE` in a closed group, and at a host without its lease.

**Tests.** `AcrossARestoreTest.aClosedGroupTakesNoImport` and `aLateImportCreatesNothing`.
