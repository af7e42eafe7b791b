# A copy of a one-host cluster voted

**Found by** a model tester, on real hosts, as what [another fix](copy-gives-standing.md) left.

**How it showed.** Clusters a and b retired the cut-off c, and an earlier copy of a's only host started on c's side. c's operator then retired b, and the copy voted for that. Version 2 had two values, and an object two owners that both saved.

**Cause.** A sole voter that had moved gave no standing until its disk was checked, but it promised and accepted versions.

**Fix.** Until it has had standing or an operator's word, it marks its promises, votes and grants of standing. Whoever asks counts marked answers only among one more than half of the clusters (`Quorum`).
Without the copy, those still meet every majority that the original can have been in.

**Not taken.** Refusing to vote until it has standing. A cluster that has voted grants none, so clusters that reboot in the middle of a vote would wait for each other for ever.

**Cost.** If a one-host cluster of three reboots beside a dark one, retiring that takes `cluster recover --current` first, and the refusal says so. Hosts of 0.4.0 take a marked vote for an abstention. Nothing new is stored.

**Left.** [Three kinds of copy](unmarked-copy-votes.md) still vote. From reading, a drained host that has no vote does not mark what it passes on to its sole voter.

**Tests.** `SoleVoterCloneTest.norDoesItVoteWithThatCluster` and `theDarkClusterCanBeRetiredOnThatWord` fail without the fix. `aVoteThatAllRebootInIsFinished` guards against the endless wait.
On real hosts the second version 2 was refused, and after an honest reboot `--current` let the dark cluster be retired.
