# In a cluster of two, a leader that came back from a pause was marked down

**Found by** restoring a check that a review had found weakened: the test of a leader's pause had come to drain the second voter first.

**Cause.** A new leader counts the time for which the last one was silent, so that a dead leader is marked down at once. Of two voters, though, neither is elected until the other is back and has voted.

**Fix.** That silence does not count if the election needed every vote.

**Test.** `RosterTest.thePauseOfOneOfTwoVotersMarksNobodyDown`. It was seen only in the simulator.
