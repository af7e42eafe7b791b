# A newcomer went ahead of a `take`, and of waiters

**Found by** one of the core, clients and follow-up testers, all models.

**How it showed.** A `take` evicted a hung owner, but a server that polled with `fail` got the object.

**Cause.** Each new claim tried at once, whoever was in line. The line noticed an ended session or revocation only at its next
poll.

**Fix.** Whatever finds the object free asks `Waiters.requireTurn`, which wakes the line. A newcomer that waits joins the line.
One that does not is tried again until the object has an owner, so that its `OWNED` names a true one. Scouts leave a claimed
object alone.

**Cost.** A `fail` claim can wait behind a claimant from another cluster that has just died or withdrawn: 2.4 to 2.8 s on real hosts.

**Tests.** `RemoteClaimsTest.aTakeIsNotRobbedByAServerThatKeepsAsking` and `aClaimantFromAfarKeepsItsPlaceInLine`.

**Replacing one's own grant** looked at no line either, so an owner that activated again at each revocation kept a take off for ever. If others wait, such a
stray grant is released and not replaced. `TakeTest.anOwnerThatActivatesAgainDoesNotPassTheTaker` shows it.
