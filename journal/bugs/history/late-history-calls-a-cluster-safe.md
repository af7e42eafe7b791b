# A retiring cluster was called safe with changes unarchived

**Found by** a review. The first class had to get history while the cluster was handing over.

**Cause.** Its card could only stay unarchived once it was retired, and never become so.

**Fix.** It also becomes so while it is on an unfinished list.

**Test.** `FeedTest.norIfHistoryBeganWhileItWasHandingOver`.
