# A host that had missed a class said that there was no such class

**Found by** one of several model testers who each met this kind of bug. An owner's write at a host that was cut off was `INVALID`, which no client repeats.

**Cause.** The host answered from its own configuration, however old.

**Fix.** The same as for [a blank host](../rollbacks/blank-host-says-not-joined.md). That asked only the host's own leader, so a cluster that was a moment behind the others still denied a class whose `class apply` had not settled. A joined cluster now also needs half of the joined clusters to know of no later version or vote.

**Cost.** As there, and a round trip to other clusters before such an `INVALID`. One optional field.

**Test.** `DenialsTest.aHostThatMissedAClassDoesNotDenyItWhileItsLeaseLasts`, `norDoesAClusterThatWasCutOff`, `norOneThatIsOnlyAMomentBehind`.
