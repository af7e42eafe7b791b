# A delete made after an abandonment turned into `LOST`

**Found by** the testers of configuration, backup and combinations, all models.

**How it showed.** A minted object whose first home had been abandoned was deleted. It was `NOT_FOUND`, and 40 s later `LOST`.

**Cause.** Forgetting an id turns each pointer on its trail into a tombstone. The abandoned seat had no pointer left, and its
blank means "may be lost".

**Fix.** The tombstone is written over such a blank too, and stays. A trail is also forgotten under one configuration only, so
an abandoned cluster that returns cannot erase the way to an object that has started again.

**Cost.** One small record for good for each such id.

**Test.** `GoneHoldersTest.aDeleteAfterTheFirstHomeWasAbandonedStaysADelete`.
