# After one damaged record was given up, a deleted id of its shard was `LOST`

**Found by** the author of [the fix for objects on their way](give-up-loses-travellers.md), a model, by reading. Fixed in 0.4.0.

**How it showed.** In the simulator 20 minted objects were deleted and forgotten, and their cluster gave up an unrelated record. The 11 of that record's shard were then `LOST`, and the rest `NOT_FOUND`.
It was first thought harmless. But the login recipe stops at an escrow that is `LOST`, so its player could not log in. A name whose creation the give-up cut short was `LOST` too.

**Cause.** `Losses.mayHaveTaken` doubted every id of the shard that had no record, and did not read the digests.

**Fix.** [One verdict for each id](../../missing-record-verdict.md). Backups stated losses as ranges of hashes, so a restore into another group would have brought the bug back. A range that is in doubt only for
damaged records therefore carries their digests, and covers only the ids that match one.

| Not taken, for backups | Why |
|---|---|
| List the lost ids | A damaged key cannot be read, and a digest cannot be undone |
| Leave those ranges out | The damaged object would be `NOT_FOUND` in the other group, which a trade takes for "called off" |
| A new backup format | A reader that ignores the digests doubts the whole range, which errs on the safe side |

**Cost.** 64 characters in `backup.json` for each record that was ever given up, and each rule that it is in.
A rule asks for any one of its digests. So where a holder and a standby both gave up records of one shard, an id that was restored from its standbys, then deleted and forgotten, is `LOST` in the other group.

**Tests.** `ForgottenBesideARuinTest`, and `RuinBesideAMoveTest.aNameWhoseCreationTheGiveUpCutShortIsNotLost`. On a real host 20 forgotten ids were `NOT_FOUND` and the damaged one `LOST`, at home and in another group. So they were when 0.3.1 had made the give-up.
