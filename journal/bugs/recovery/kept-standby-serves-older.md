# Copies that were kept as older stood in for other clusters

**Found by** a review of [a fix for 0.4.1](../rollbacks/all-put-back-loses-protected.md), and shown in the simulator.

**How it showed.** Two clusters were put back, and the third was retired while dark. After `--keep-older` in the two, the third's objects were granted with older states, one under an epoch that it had had.
An id that it had minted was `NOT_FOUND`. A cluster that only gave up its shards got older states from such a standby too.

**Cause.** An heir doubts a record only if a holder was rebuilt. Standbys were always believed, since their shards opened either whole or as given up. `--keep-older` made a third way.

**Fix.** Keeping a class strikes the standbys off every list on which the cluster stood by. Those lists were superseded by its rebuild, so no write needs them.
What is left is a list of one, which every reader and release knows: it waits for a dark holder, and is written off with a lost one.
`lost_standbys_in` keeps what differs: its owners needed standing, and an heir may have read it without a note at the holder.
Only a holder that has both said `--keep-older` and given up still reads them, and its own rebuild has the records verified.

**Tried first.** Striking only lists whose holder still had them, and otherwise keeping the class only if every joined keeper was older. That left the retired cluster's case as it was.

**Cost.** Until a sound holder has copied its objects to its new standbys, they are unprotected, as after a give-up by those standbys.

**Tests.** `PutBackUnnoticedTest.itsHeirNeverTakesTheOlderCopies` and the two after it.

**Replaced** in 0.5.0 by [the newest copy](../../newest-copy-wins.md). Its tests are now in `NewestCopyTest`.
