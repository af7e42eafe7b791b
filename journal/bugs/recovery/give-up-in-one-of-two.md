# A keeper of two that forgot outvoted the one that remembered

**Found by** the testers of configuration, backup and combinations, all models.

**How it showed.** After a give-up in one cluster of two, a tenth of the owned objects were created again, empty.

**Cause.** The emptied keeper still answered for the old list, with a fresh fast vote. Where the other had only a vote and not
the decision, that made a tie, and the local answer won.

**Fix.** It keeps silent, and [the other alone is the quorum](../ownership/directory-waits-for-ever.md).

**Cost.** None of its own.

**Test.** `GoneKeepersTest.theVoteOfOneOfTwoKeepersOutweighsTheOtherThatForgot`.
