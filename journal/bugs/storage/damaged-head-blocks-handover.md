# After the runbook for a damaged head, its shard could never be swept or listed again

Found by the tester of moves, a model.

**How it showed.** One bit of a key was flipped on its only replica. The cluster was retired and added again, as the runbook said, and the object came back. But a later retirement
of a healthy cluster never finished, and `object list` failed.

**Cause.** A scan stops at a row whose key it cannot read, and only a scan finds garbage. It must stop: a handover that skipped the row would finish without it.

**First fix.** [One wrong bit is corrected](K12-one-bit-loses-shard.md). With more, the runbook emptied the whole cluster, and for `survive: rack` abandoned the shard.

**Fix.** `config give-up` now also takes records that no replica can read, with or without a key. A primary reports their positions once every host that may have a copy has answered without one.

| Option | Why not |
|---|---|
| A scan passes the row by | The heir would find no record, and say `NOT_FOUND` or create it anew |
| The digest is handed on to heirs | It is of a key with the old seat in it, so every later holder would carry it for ever, and nobody could end it |
| A restore drops it | It may have been a pointer, and not everyone has a backup |
| Give the whole shard up | Its sound `survive: rack` objects would be lost |
| **Give the shard up, but keep reading what is left of it** | Built |

The shard counts as lost, so all that makes a missing name safe applies: a new seat and era, a survey, waiting for the owner. Only a list with no other member still reads and sweeps it.
Each replica removes the row and raises its horizon past it, so that a disk which missed the record cannot keep the one before it.

**Cost.** That of any give-up. A minted id of that shard that was deleted may be `LOST`. A new kind of frame, written only after the whole group runs 0.3.1.

**Checks changed.** `aScanGetsPastAHeadThatNoReplicaCanRead` wanted a scan to go on unasked, which the first row above rules out. It now gives the record up first.

**Tests.** `RuinedRecordTest`, whose cases of `survive: rack` lose the sound objects if the heir passes the list over, and `DamagedStateTest.aScanGetsPast…`.
