# A withdrawn `take` from another cluster still evicted the owner

**Found by** the moves tester, a model.

**How it showed.** A `take` was withdrawn, or its session closed, after half a second. The owner's grant was revoked all the same,
and nobody was granted the object.

**Cause.** Only the claimant's cluster knew. The waiter at the holder went on pressing.

**Fix.** That of [sent-to-the-dead](../standbys/sent-to-the-dead.md). Besides, the polls between two fetches press only as `wait` does, so
a revocation takes a fetch that has just come.

**Not taken.** Short stints alone: a `take` withdrawn early in its second stint would still have revoked.

**Cost.** A `take` from afar revokes at its first fetch after the owner's 2 s, so up to a second and a round trip later.

**Tests.** `RemoteClaimsTest.aTakeThatIsWithdrawnEvictsNobody`, also at 1.9 s, and `aTakeWhoseSessionIsClosedEvictsNobody`.
