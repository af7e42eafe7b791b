# A gap's deletions missed the feed if the last base was 0.4.0's

**Found by** a model tester, twice on real hosts, in [the fix for a gap's deletions](gap-lacks-deletions.md).

**How it showed.** Soon after an upgrade, ten minted objects were deleted during a gap. The feed had no line for any.

**Cause.** Such a line takes its generation from the object's row in the earlier base, and 0.4.0's have none. So it sorted before the object's writes, and was dropped as superseded.

**Fix.** An id that this group minted takes its era's last generation, as it is never made again. A name takes that of its last change from before the new base.

**Not taken.** A base at the upgrade would not help with a gap that spans the upgrade.

**Later, in 0.5.1.** If all of a name's changes had expired, its line had an `order` below theirs, and a reader dropped it. The archiver now asks the group for the name's tombstone, which is never forgotten. If the name has an object again, that one's lines follow anyway.
The era's last generation would not do for a name: readers would drop its next object.

**Cost.** A look in each of the class's files for each such name, once.

**Test.** `SoundnessTest.soItIsIfAnOlderArchiversBase…` and `aDeletionInAGapIsOrdered…`.
