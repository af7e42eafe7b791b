# A host's short name stayed at its old address for 30 s

**Found by** a tester, a model. With hosts named like `eu-1`, the Java client found them about 20 s after they were back.

**Cause.** A look-up gets past the JVM's cache by a new mix of capitals. Two letters give four, which were all used, and cached, within 2 s.

**Fix.** Partial. A short name is looked up at the pace that its spellings can keep, so `eu-1` is at most 8 s stale. A library has no other way past that cache.
Hosts and commands own their process, so they switch it off, and a game that does so is looked up at the full pace too.

**Cost.** A short name's first move is seen later than before.

**Tests.** `NamesTest.aShortNamesSpellingsOutlastTheJvmsCache` and `withoutThatCache…`.
