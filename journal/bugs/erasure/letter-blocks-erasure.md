# A letter at a full inbox stopped an erasure

**Found by** a model tester. Neither its sender nor the next name on the list was erased.

**Cause.** A delete waits for the outbox, and the command stopped at its first failure.

**Fix.** For an erasure, the courier returns a letter as soon as the receiver answers `FULL`, and it is discarded with the inbox. The command goes on past a name that fails, and lists those at the end.

**Test.** `FeedTest.anErasureDoesNotWaitForALetterToAFullInbox`.

**Not taken.** Dropping every letter with no ticket would lose one that was sent a moment ago to a receiver with room.

**Cost.** That receiver never gets the letter.
