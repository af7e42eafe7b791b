# A distant `take` was never granted while a server near the object kept taking it

**Found by** the tester of the claims' fixes, a model, on real hosts and with no fault. One `take` got `OWNED` after 40 s, beside 128 grants to its rival. In another run it evicted the owner for the rival's sake. Release 0.3.0 granted it.

**Cause.** A distant claimant is told to ask again when the object is free, and only its place is kept. Every new `take` went to the very front, so it passed that place during the round trip. Each new grant started the distant take's 2 s again.

**Fix.** A new `take` stands behind every take that has met an owner, and before everyone else. The line that moves with an object now says which of its claims are takes.

**Not taken** (by reasoning). Protecting only a take that has been sent away from a free object: one that stands behind a stream of newer takes never gets that far. Strict order among all takes: the place of a withdrawn take lasts long enough for the next to be withdrawn behind it, so a free object would go to nobody. Hence "has met an owner".

**Cost.** Of two takes that wait for one owner, the earlier is now granted first, and the later must then take the object from it. A distant take that was withdrawn can hold up a new one for 2.5 s.

**Test.** `RivalTakesTest`. Four of its six cases fail without the fix. The others guard the order in one cluster, and against the strict order.
