# Moves were out of order after a change of parts

**Found by** a model tester. Versions came as 2, 0, 1, 3, 4, 6, 5, with no fault.

**Cause.** The new parts' first files were read first, so their cluster seemed to be read that far.

**Fix.** A cluster counts as read only up to its first unread file, in any series.

**Test.** `SoundnessTest.newPartsDoNotVouchForOldOnesThatAreUnread`.
