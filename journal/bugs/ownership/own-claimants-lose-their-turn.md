# Claimants on the owner's own client lost their turn

**Found by** the clients tester, a model, twice of two on real hosts, with no fault.

**How it showed.** Three takes on one Java client were granted newest first, so the oldest login kept the player. And a `wait` or `take` there was passed by a later `wait` of another client.

**Cause.** The client put each take at the front of its own queue, though hosts had been changed to keep takes in order. And a claimant behind its own client's hold
sends nothing until that ends, so it has no place in the host's line. Release 0.3.0 has that too.

**Fix.** Takes queue behind takes.

For the second part, known as `own-claimant-is-passed`, a claim says how long it queued in its client, and the host's line puts it where it would have stood.
The call that lets the object go names that claimant, and the host keeps its place for 1.5 s, as it does for one from another cluster. Nothing is granted before the claim itself comes. The native client had the same fault.

**An earlier attempt.** The first claimant behind a hold sent its claim at once, without `replace_own` or `create`, and ignored the answer. In its turn it repeated that request number, and so got the grant or the place.
The early claim was withdrawn if its claimant left or was passed by a take, and notices of its grant were kept for it. That passed `isNotPassedByALaterOne` and 40 seeds, but was not kept:

- It failed `norIsTheSecondOfTwo`. Places for all would let one client fill the host's line of 256. And a take that passes them would leave lower numbers to be held after higher ones, so that a late copy with `replace_own` could replace a live hold.
- By reading, the object is granted again as the last save commits. If that answer is lost, its repeat is `STALE_EPOCH` and the save `UNKNOWN`, where today a second login on the same server leaves it certain.
- It took one more call for each turn, and five tests of the client's queue, which script its calls, failed. They were not looked into further.

**Cost.** Two optional fields, which a host of 0.4.0 ignores. If the named claimant is cancelled just then, or its client dies, a free object is kept from waiters for 1.5 s.

**Tests.** `TurnsTest.takesAreServedInOrderAndBeforeAnyWait`, which failed before. `OwnClaimantsTest`, and the native `Claims.OneThatQueuedKeepsItsPlaceInTheHostsLine`.
