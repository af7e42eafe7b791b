# After one damaged record is given up, a deleted id of its shard is `LOST`

**Open.** It is left by [the fix for objects on their way](bug-give-up-loses-travellers.md). Its author, a model, found it by reading.

**How it showed.** In the simulator a minted object was deleted and forgotten. Its cluster gave up an unrelated record of that shard, and a claim of the id was then answered `LOST`.
If the record was in another shard, the answer was `NOT_FOUND`.

**Cause.** `Losses.mayHaveTaken` doubts every id of the shard that has no record, and does not read the digests.

**Why it stays.** No fix was tried. Backups state the same losses as ranges of hashes, and would have to agree.

**Cost.** No state is lost, but a game is told of a loss where there was a deletion.

**Test.** `OpenLossesTest.orOneOfItsOwnShard`, which is expected to fail.
