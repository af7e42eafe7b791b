# A cluster that had voted confirmed a copy's disk

**Found by** a review of [the fix](copy-gives-standing.md) that it is a gap in. It was then shown in the simulator.

**How it showed.** Clusters a and b voted to retire c, and b's only host died before it had told anybody the outcome. An earlier copy of it then gave c standing for as long as a could not finish the vote.

**Cause.** The copy gave standing once enough clusters had said that they knew of no later work. Cluster a's answer counted, although it granted nothing and named the vote.

**Fix.** The copy's grants are [marked](copy-votes.md) until it has had standing itself, which a cluster that has voted does not give.

**Test.** `SoleVoterCloneTest.aClusterThatHasVotedDoesNotConfirmACopy`. It was not run on real hosts.
