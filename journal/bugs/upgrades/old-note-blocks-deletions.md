# One search that failed kept later gaps' deletions out of the feed

**Found by** a model tester, in [the fix for a gap's deletions](../history/gap-lacks-deletions.md), after deleting a base's file.

**Cause.** `LostDeletions.addOwed` stopped at the first note whose search failed.

**Fix.** It tries every note, the oldest first, and then reports the first failure. A search also [passes over such a base](../history/broken-base-is-not-replaced.md).

**Test.** `SoundnessTest.andThoughTheSearchForAnEarlier…`.
