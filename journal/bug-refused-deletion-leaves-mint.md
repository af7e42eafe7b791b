# A cancelled mint stays if its undoing fails while the session lasts

**Found by** a model tester. Ten mints committed and their answers were lost. One of three hosts was killed, and the game cancelled them.
With the host back after 7 s, Java and Python left all ten objects, under ids that nobody knew. After 25 s, so did C++.

**Cause.** The delete was refused with `RULES_UNMET`. Only a session that had ended handed the id to the deletion that repeats.

**Untried fix.** Hand it over whenever the withdrawal or the delete ends with no final answer.

**Test.** `RepeatTest.aMintIsUndoneThoughItsDeletionIsRefusedWhileTheSessionLasts`, expected to fail.
