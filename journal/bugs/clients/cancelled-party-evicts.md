# A cancelled party still evicted owners

A model tester cancelled `activateAllAsync` after 0.3 s. Its take went on, and an owner lost its player to a match that no longer existed.

**Cause.** The end of the party's future never reached its claims.

**Fix.** If the future ends with anything but the party itself, each claim is cancelled, or its grant released. There is no cost.

**Test.** `LiveTest.aCancelledPartyLetsGoWithoutWaitingForItsSlowestClaim`.
