# A mint that was cancelled too late to be withdrawn had one try at its delete

**Found by** a review, and shown by a model tester in C++. Ten mints were granted and not yet polled. One host of three was killed, or the game was stopped for 12 s, and then it cancelled them. All ten objects stayed.

**Cause.** Java and the native client deleted such a grant by one ordinary call, and ignored its `RULES_UNMET` or `SESSION_EXPIRED`. The [deletion that repeats](refused-deletion-leaves-mint.md) also stopped at `SESSION_EXPIRED`, in Python too.

**Fix.** Such a grant goes to that deletion, which now goes on in the next session. Both of the tester's runs then left none.

**Cost.** A close waits for it, for its timeout at most.

**Tests.** The native `LateGrants`, `GivingUpTest.aGrantThatArrivesAsItsMintIsCancelled…`, `RepeatTest.andThoughTheNextSessionEnds…`, and Python's `test_and_if_that_one_ends_during_the_delete`.

## It also stopped at `STALE_EPOCH`

So the object stayed if its cluster's standing ended between the grant and the delete. The same code can mean that somebody has taken the object and saved it, and another try would destroy that. The other tries already could: a deletion in the next session removed whatever it was granted.

**Fix.** The version tells the two apart, and the client knows that of its mint: 1 with a state, and else 0. So it claims the object again after `STALE_EPOCH` too, and in every case releases one that has a later version.

**Not taken.** A call that deletes with no hold, if the epoch is still the mint's. [That entry](../../erasing-in-one-call.md#options) says why. This fix needs nothing of the hosts.

**Cost.** The claim waits, so somebody who has found the object is told that it is wanted. If they let go without saving, it is deleted.

**Tests.** `LeaseTest.anUnwantedMintIsDeleted…` and `anUnwantedMintThatItsTakerHasSavedIsKept`. For every client on real hosts, the conformance suite's `claimsAnUnknownMintAgain…` and `keepsAnUnknownMintThatSomebodyElseHasSaved`.
