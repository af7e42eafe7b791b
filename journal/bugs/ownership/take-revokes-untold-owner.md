# A take revoked an owner that had not been asked to save

**Found by** the clients tester, a model. After restarts, or after an activation that was passed on, 2 to 5% of healthy owners got the notice and the revocation in one renewal. A second `take`, after one that gave up, revoked at once.

**Cause.** The 2 s ran from the claim's arrival, and renewals are up to 2.5 s apart. Only an activation registered a connection, and a forwarded one overwrote it.

**Fix.** Every direct call registers its connection, and reminders go into the renewal as well. The leader leaves a revocation out until 2 s after it handed the notice out. Meanwhile it gives a lease that ends no later than one given just before the revocation, so the taker's wait stays sound. A take after a gap of 3 s starts its own 2 s.

**Tried.** Starting the 2 s when the owner hears is simpler, but makes a take last up to 15.5 s where 13 are promised.

**Cost.** Such a renewal is up to a third shorter. An owner that renews less than three times in a lease, or across a change of leader, may still hear both at once.

**Tests.** `TakeTest.everyOwnerThatHearsOnlyAsItRenewsHasItsTimeToSave`, `aRenewalThatHoldsARevocationBackEndsBeforeThatIsOutwaited` and `aTakeAfterOneThatGaveUpGivesTheOwnerItsTimeAgain`.

The audit's part `take` tries both triggers on real hosts.
