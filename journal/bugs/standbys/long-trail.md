# A minted object that had been in more than 32 seats could never be activated again

**Found by** the moves tester, a model.

**How it showed.** After some dozens of retirements, every claim was `UNAVAILABLE`: "the object keeps moving".

**Cause.** A search followed the pointers from the first home, and gave up after 32.

**Fix.** After 16 it surveys the seats, which finds the end of the trail at once. If the survey must wait it walks on, and the
limit allows a step for every seat.

**Not taken.** A higher limit alone: a long walk outlasts the client's timeout.

**Cost.** A survey for such a claim.

**Tests.** `TrapsTest.aMintedObjectIsFoundAtTheEndOfALongTrail`.
