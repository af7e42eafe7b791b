# A copy of a one-host cluster called a live session expired

**Found by** a model tester, on real hosts. Release 0.4.0 has it too.

**How it showed.** A game server that reached the copy was told `SESSION_EXPIRED`, and so would drop its objects.

**Cause.** The copy elects itself, and its log lacks the sessions that were opened since. It spoke of them before anything had vouched for its disk.

**Fix.** Until a cluster's disks are checked, the renewal of a session that it does not have is `UNAVAILABLE`. That covers disks that were put back too.

**The first version** had any voter ask the other clusters. They took a leaderless survivor's question for a sign that its old controller still ran, which delayed its rebuild, and failed three cases of `RebuildTest`. Only a leader asks now.

**Cost.** After a cold start, a game server may hear of its session's end one renewal later.

**Test.** `SoleVoterCloneTest.aCopyEndsNoSessionThatWasOpenedSince`.
