# Removing a drained rack took the controller with it

**Found by** one of the operator, moves and follow-up testers, all models. `drain r1 --wait` said that the rack held nothing. It held three of five votes, and once it was stopped no session opened.

**Cause.** `VoterPlan` knew nothing of drains, and a drain counted only shards.

**Fix.** Voters move off drained hosts, down to three, and a drained leader hands over. A vote counts among the replicas left, so scripts that wait for zero stay right. If the majority has nowhere to go, the drain stalls and says so.

**A wrong turn.** The handover made the next question about the drain fail for want of a leader. Those questions wait out an election.

**Cost.** Draining the leader causes an election. Votes move only once the whole cluster runs 0.3.1; until then a drain that would take the majority stalls.

**Test.** `SafeToStopTest.aDrainedRackTakesNoVoteWithIt`, `drainingTheLeaderFailsNoQuestionAboutIt`.
