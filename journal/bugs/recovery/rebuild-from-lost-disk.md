# A second rebuild believed a disk that the first had declared lost

**Found by** the tester of the rebuild's fixes, a model.

**How it showed.** All 12 objects were `NOT_FOUND`, and `status` showed nothing amiss.

**Cause.** The group had a rebuild on record that this survivor never knew, and nothing compared the two. The objects had been handed to a seat of which the
disk had nothing. Both rebuilds also skipped to the same log positions.

**Fix.** If the configuration has a rebuild or give-up of the cluster that is later than the survivors' own, they count as rolled back, and every shard is lost.
`config give-up` then reads the standbys or says `LOST`. Positions now rise with the era, and of two rebuilds from one state the one with the lower era
stops and asks to be run again.

**Cost.** A rebuild skips 2²⁹ positions on average, in place of 2²⁸.

**Test.** `UnknownToTheSurvivorTest.anEarlierRebuild`, which the [witnesses](rebuild-forgets-retag.md) alone would pass, and `aShardOfItsOwn…`.
