# Three kinds of copy still vote

**Open. Found by** a model tester, on real hosts, as what [another fix](bug-copy-votes.md) left. 0.4.0 has no guard at all.

**How it showed.** Clusters a and b retired the cut-off c. Earlier copies started beside c, whose operator retired b with their votes. One version had two values, and a protected object two owners that both saved. Each kind showed in 2 runs of 2.

| The copy | Cause | Test in `UnmarkedCopyTest`, expected to fail |
|---|---|---|
| Of two one-host clusters | `Quorum` allows for one copy | `copiesOfTwoClustersDoNotVote` |
| Of a one-host cluster, from before the upgrade from 0.4.0 | No lock is logged, which `SoleVoters.ownHasMoved` takes for "not moved" | `norDoesACopyFromBeforeTheUpgrade` |
| Of both voters of a cluster | Only a sole voter's lock is logged | `norDoCopiesOfBothVotersOfACluster` |
