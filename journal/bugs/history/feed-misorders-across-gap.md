# The feed was out of order across a gap

**Found by** a model tester. Five of ten players had saves from before the gap after later ones.

**Cause.** The change that named the cluster which they had left was lost in the gap.

**Fix.** A change whose predecessor lies in a gap waits until every cluster has been read up to that one.

**Test.** `SoundnessTest.aChangeAfterAMoveWithinAGapWaitsForThoseBeforeTheGap`.
