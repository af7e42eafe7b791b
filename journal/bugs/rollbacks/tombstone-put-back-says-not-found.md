# After `--keep-older`, an object saved over a tombstone was `NOT_FOUND`

**Found by** a model tester, on real hosts. Release 0.4.0 has it too.

**How it showed.** A name was deleted, or an id reserved, before a snapshot, and saved after it. Once the disks were put back by the runbook, `create` started the name empty.

**Cause.** Older copies put a missing record in doubt, but a tombstone among them was believed. A reservation is a tombstone too.

**Fix.** The heir takes such a tombstone over as lost, unless another seat has a later record (`Verification`).

**Cost.** A name that was deleted there, and never made again, is `LOST` too.
Seed 740341 at b0da1117 met that, and the simulator's `LossWatch` called it a loss. It now excuses a name only if its last owner deleted it, at a seat whose older copies of that class were kept.
A delete excuses nothing, even for a minted id, if it went unanswered and later calls found the object still there (`LossWatchTest`).

**Test.** `PutBackUnnoticedTest.soIsOneThatWasSavedOverItsTombstone`.
