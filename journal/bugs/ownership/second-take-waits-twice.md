# Of two takes of one object, one can need 26 s

**Open, and no fix is possible.** Found by the model that fixed [staying-take-starves](../overload/staying-take-starves.md), by reading. A `take` is promised the object in about 13 s.

**How it shows.** Two takes wait for an owner that does not let go. The first is granted after 13 s. If its holder does not let go either, the second is granted 13 s after that.

**Two runs that no host can tell apart.** The first taker is granted the object at 13 s, with a lease that was renewed just before, and then falls silent. In one run it has died. In the other it is cut off, and acts on its grant
until its lease ends. Granting the second take at 14 s gives two owners there. So one of the two takes must wait for a second lease, or never be granted.

Release 0.3.0 served the later take first, and the earlier one waited as long. Refusing the earlier one brings the starvation back. Shortening the first taker's lease beforehand would put all its other objects at risk, and it is still owed 2 s to save.

**Tests.** `RivalTakesTest.aTakeBehindOneWhoseHolderIsDeafTooWaitsForBothLeases` holds the wait to that much, and no less.
