# One record that was damaged on every replica came to close its whole shard

Found by the storage tester, a model.

**How it showed.** After a drain and a restart, every sound object of the shard was `UNAVAILABLE`: "its primary is fetching records that it lacks".

**Cause.** A copy left the damaged record out, so the new member had a gap. A primary serves nothing while it has one.

**Fix.** A request for a copy says which of the missing positions are gaps. A source with nothing sound to offer fills one with the record's key, head and
[`body_lost`](damaged-tail-blocks-shard.md). The new member then has a damaged record like the others, and goes on asking for a sound copy.

**Cost.** One optional field, which also tells the source that the asker understands. A round trip and a sync for each such record.

A record that has lost its key too was [fixed afterwards](ruined-head-closes-shard.md).

**Test.** `DamagedStateTest.aRecordThatNoReplicaHasSoundIsCopiedAsDamaged`.
