# Three kinds of copy still vote

**Found by** a model tester, on real hosts, as what [another fix](copy-votes.md) left. 0.4.0 has no guard at all.

**How it showed.** Clusters a and b retired the cut-off c. Earlier copies started beside c, whose operator retired b with their votes. One version had two values, and a protected object two owners that both saved. Each kind showed in 2 runs of 2.

| The copy | Cause | Test in `UnmarkedCopyTest`, expected to fail |
|---|---|---|
| Of two one-host clusters | `Quorum` allows for one copy | `copiesOfTwoClustersDoNotVote` |
| Of a one-host cluster, from before the upgrade from 0.4.0 | No lock is logged, which `SoleVoters.ownHasMoved` takes for "not moved" | `norDoesACopyFromBeforeTheUpgrade` |
| Of both voters of a cluster | Only a sole voter's lock is logged | `norDoCopiesOfBothVotersOfACluster` |

**An attempt for two copies, which failed.** Marked answers counted only if every cluster answered. The test still failed, since all three do answer. `SoleVoterCloneTest` and `WhileMixedTest` passed.
From reading, it would help only in groups of five or more, and never counting marked answers would make clusters that reboot together wait for an operator.

**An attempt for the older copy, which was not merged.** In a cluster that has joined and runs 0.4.1, a sole voter had moved unless its own lock was logged. The test then passed, as did `SoleVoterCloneTest`, `OlderReleasesTest` and `WhileMixedTest`.
It had no run on seeds or real hosts, and it marks every one-host cluster at its upgrade. From reading, hosts of 0.4.0 ignore its grants until it has standing, and beside a dark cluster it needs `cluster recover --current`.

Nothing was built for copies of two voters.

## In 0.5.0

All three tests pass under [one rule for cold starts](../../cold-starts.md). A copy casts no vote at all, so marked votes and their quorum are gone. The endless wait that we had feared, of clusters that reboot in the middle of a vote, takes one command to end.
