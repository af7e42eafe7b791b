# A claim that was under way was called the owner

**Found by** the clients tester, a model, twice of two on real hosts, with no fault.

**How it showed.** While one claim of a Java client was under way, a `fail` claim of the same client got `OWNED` with that client's own label, even for a name that never existed. So did a `wait` that ran out behind another.

**Cause.** `Slot` counted an activation as an owner.

**Fix.** The client says `OWNED` by itself only while it holds the object. Otherwise the claimant queues. A wait ahead of it may last a minute, so then an `Inquiry` asks the host who the owner is.
That is a copy of the waiting activation that does not wait. It has the same request number, so it can make no second grant, and the same withdrawal covers it.

**Not taken.** Asking under a new number, which could be granted beside the wait; and withdrawing the wait, which would lose its place.

Python refuses a second claimant as `OWNED` with no label, as its README says.

**Cost.** Such a refusal takes a round trip. Past 256 queued claimants, a `fail` claim is `OVERLOADED` like any other.

**Tests.** `OwnClaimsTest.aClaimThatIsUnderWayIsNoOwner` and `oneThatCannotStayBehindAWaitIsToldTheTrueOwner`, which both failed before.
