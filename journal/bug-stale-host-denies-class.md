# A host that had missed a class said that there was no such class

**Found by** one of several model testers who each met this kind of bug. An owner's write at a host that was cut off was `INVALID`, which no client repeats.

**Cause.** The host answered from its own configuration, however old.

**Fix.** The same as for [a blank host](bug-blank-host-says-not-joined.md). A cluster that is only a moment behind the others can still deny a class whose `class apply` has not settled.

**Cost.** As there.

**Test.** `DenialsTest.aHostThatMissedAClassDoesNotDenyItWhileItsLeaseLasts`, `norDoesAClusterThatWasCutOff`.
