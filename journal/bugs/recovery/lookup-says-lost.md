# Look-ups called intact objects `LOST`, and an export dropped them and exited 0

**Found by** the follow-up tester, a model. Twenty objects had left a cluster before it was abandoned. While their new home was retiring,
stranded or cut off, `object show` said `LOST`, and an export saved 1 of 21.

**Cause.** `Inspector` looked only at the answer of the seat that the trail led to. The abandoned seat's heir has nothing, and that was taken for a loss, though another seat had refused to answer.

**Fix.** `LOST` needs every seat's answer under one version, as it does for a claim. Otherwise the look-up passes on `STRANDED` or `OWNED`, or is `UNAVAILABLE`.

**Cost.** While any cluster is silent, a look-up of an object that really is lost is `UNAVAILABLE`.

**Test.** `LookUpTest.anObjectThatLeftAnAbandonedClusterIsNotLostWhileItsHomeIsSilent`.
