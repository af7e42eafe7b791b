# After the runbook for a damaged head, its shard could never be swept or listed again

Found by the tester of moves, a model.

**How it showed.** One bit of a key was flipped on its only replica. The cluster was retired and added again, as the runbook said, and the object came back. But a later retirement
of a healthy cluster never finished, and `object list` failed.

**Cause.** A scan stops at a row whose key it cannot read, and only a scan finds garbage. It must stop: a handover that skipped the row would finish without it.

**Fix, in part.** [One wrong bit is corrected](bug-K12-one-bit-loses-shard.md), so this fault costs nothing. With more the key is unknown, and nothing can show that the row is garbage.
The runbook now has the retired cluster's folders emptied before it is added again. Until then the shard's scans still fail.

**Test.** `FlippedBitTest` scans past each flipped bit. `DamagedStateTest.aScanGetsPastAHeadThatNoReplicaCanRead` is expected to fail.
