# An object on its way to a seat with older copies waited for a claim

**Found by** a model tester, with [the record](../../../audit/record/README.md)'s part `losses`. A review traced it.

**How it showed.** A protected object left one cluster just as its claimant's was killed, and that one was put back. From then on posts were `UNKNOWN` with "the object is on its way between clusters", 28 letters waited in their senders, and its due time was not offered. The first claim got the last state, and the letters arrived at once.

**Cause.** Posts, letters, updates and the sender's own reminder end a move by having the receiver collect the object. After a loss `Arrivals.install` refuses that, since the lost records may have had a later state. `Salvage` decides that question, and only a claim asked it. The give-up, which was blamed at first, had no part in it.

**Fix.** A collection that is refused at a seat with older copies goes through `Salvage`. One at a seat that was written off does not: the object is `LOST` there, and the sender would drop its state unasked.

**Cost.** One survey for each such object.

**Test.** `KeptArrivalTest.aCarriedStateTakesAPostWithNoClaim`.
