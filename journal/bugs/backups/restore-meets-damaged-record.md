# A restore that met one damaged state left the group closed for good

**Found by** a tester, a model.

**How it showed.** One bit of one object's state flipped on every replica. Restoring that object closed the group and failed, and so
did a whole restore.

**Cause.** A restore took an ordinary turn on the record, which refuses a damaged one, though it was about to replace the state.

**Fix.** A restore's turns, and a standby that is sent a new copy, read the head alone (`ServedShard.readToReplace`). So a restore is
also the remedy for a `survive: rack` object that is damaged everywhere.

A record whose head is damaged too cannot be replaced: it may have been the pointer that leads to the object. So a restore
refuses its class before it closes the group.

A head that comes to light only later was [fixed afterwards](restore-meets-damaged-head.md).

**Cost.** Until such a head is dealt with, no other object of its class can be restored. One optional field.

**Tests.** `AcrossARestoreTest.statesThatAreDamagedEverywhereAreReplacedOrDeleted` and `aHeadThatIsKnownToBeDamaged…`.
