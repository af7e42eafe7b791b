# A copy of a one-host cluster still votes

**Open.** **Found by** a model tester, on real hosts, as what [another fix](bug-copy-gives-standing.md) left.

**How it showed.** Clusters a and b retired the cut-off c, and an earlier copy of a's only host started on c's side. c's operator then retired b, and the copy voted for that. Version 2 had two values, and an object two owners that both saved.

**Cause.** A sole voter that has moved gives no standing until its disk is checked, but it promises and accepts versions.

**Not tried.** It should refuse those too until then.

**Test.** `SoleVoterCloneTest.norDoesItVoteWithThatCluster`, which is expected to fail.
