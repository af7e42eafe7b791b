# Deleting a base's damaged file stopped all later moments

**Found by** a model tester, who followed the manual. Moments failed until the next routine base.

**Cause.** Archivers and readers took any base that had its `base.json` to be whole.

**Fix.** A new base is due if the latest lacks a file. Moments and the search for a gap's deletions pass over such a base.

**Cost.** One more listing for each class every 3 s.

**Test.** `SoundnessTest.aMomentPassesOverABaseThatLacksAFile`.
