# A mint that was cancelled too late to be withdrawn had one try at its delete

**Found by** a review, and shown by a model tester in C++. Ten mints were granted and not yet polled. One host of three was killed, or the game was stopped for 12 s, and then it cancelled them. All ten objects stayed.

**Cause.** Java and the native client deleted such a grant by one ordinary call, and ignored its `RULES_UNMET` or `SESSION_EXPIRED`. The [deletion that repeats](bug-refused-deletion-leaves-mint.md) also stopped at `SESSION_EXPIRED`, in Python too.

**Fix.** Such a grant goes to that deletion, which now goes on in the next session. Both of the tester's runs then left none.

**Cost.** A close waits for it, for its timeout at most.

**Tests.** The native `LateGrants`, `GivingUpTest.aGrantThatArrivesAsItsMintIsCancelled…`, `RepeatTest.andThoughTheNextSessionEnds…`, and Python's `test_and_if_that_one_ends_during_the_delete`.

**Still open,** with nothing built: `stale-delete-leaves-mint`. The deletion stops at `STALE_EPOCH`, so the object stays if its cluster's standing ends between the grant and the delete. `LeaseTest.anUnwantedMintIsDeleted…` shows that.
The same code means that somebody has taken the object and may have saved it, and then another try would destroy that.
