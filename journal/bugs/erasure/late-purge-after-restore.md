# A late purge erased a restored object's copies at its standbys

**Found by** one of the backup, combinations and follow-up testers, all models.

**How it showed.** A primary was paused while it forgot deleted escrows. A restore brought them back, and they were written. The
host resumed, and after the cluster was retired while dark they were `NOT_FOUND`.

**Cause.** A purge removed whatever lay under its key, which was safe while a forgotten id could not return.

**Fix.** A purge names its tombstone's generation, and removes only a tombstone of no later one. From an older host, it removes
any tombstone and nothing else.

**Not taken.** Fencing by the sender's configuration version: a deposed primary may have learned the new one before it builds the
request.

**Cost.** One optional field.

**Tests.** `AcrossARestoreTest.aLatePurgeLeavesTheRestoredCopies`, and the seeds.
