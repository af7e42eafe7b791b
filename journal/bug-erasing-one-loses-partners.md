# A restore made an erased player's partners LOST

**Found by** a model tester. The restore exited 0.

**Cause.** The erased line was left out with its decision, so sure parts found no decider.

**Fix.** `Settlement` finishes the transfers of all the saved lines before any is left out or loaded. A part is applied
only if the decider's line has the decision, and a letter goes only into its booking. Applying every sure part was
rejected, since another part may not be sure yet. A backup with envelopes is read once more. A moment still lacks an
erased object's decisions and letters. Its restore names those that would be `LOST`. A letter that had no booking yet goes
with its erased sender, so the restore of a backup names its receiver and needs `--force`.

**Test.** `SavedTransfersTest.soHasOneWhosePartnerIsLeftOutAsErased`.
