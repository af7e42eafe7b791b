# Claims that queued in one Java client filled its heap, and timed out

**Found by** the tester of the clients' fixes, a model, with no fault. Both came of [letting them queue](own-claim-called-the-owner.md), and neither was released.

**How it showed.** With 200 threads on one object, a 96 MiB heap ran out in 10 s. And of 150 `fail` claims for an object owned far away, 79 waited 15 s and ended `UNAVAILABLE`.

**Cause.** Each turn set another timer for everyone in the queue. And each claimant had to ask the host for itself, one after another.

**Fix.** The queue has one timer, which holds no claimant; one for each still kept 74 MiB live at 3,700 claims a second. `OWNED`, `NOT_FOUND`, `LOST` and `STRANDED` go to all who would get the same, if they queued before that call was sent.

**Cost.** None. Such a refusal takes up to two round trips.

**Tests.** `OwnClaimsTest.aTurnSetsNoTimerForEachThatQueues` and `thoseThatQueueShareARefusal…`, which failed before.
