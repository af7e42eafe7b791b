# A restore that met one damaged state left the group closed for good

**Found by** a tester, a model.

**How it showed.** One bit of one object's state flipped on every replica. Restoring that object closed the group and failed, and so
did a whole restore.

**Cause.** A restore took an ordinary turn on the record, which refuses a damaged one, though it was about to replace the state.

**Fix.** A restore's turns, and a standby that is sent a new copy, read the head alone (`ServedShard.readToReplace`). So a restore is
also the remedy for a `survive: rack` object that is damaged everywhere.

**Cost.** None.

**Tests.** `AcrossARestoreTest.statesThatAreDamagedEverywhereAreReplacedOrDeleted`.
