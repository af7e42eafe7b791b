# Clusters that were put back could not be served if another was gone

**Found by** a model tester, on real hosts of 0.5.0.

**How it showed.** Two clusters of three were put back from snapshots, and nothing was left of the third. `cluster recover --put-back` asked for the dark cluster's retirement first. The retirement asked for `--put-back` first, since waiting clusters cast no vote.

**Cause.** A put-back under a working leader passed the guard of a gathering, which keeps a serving cluster from stopping the group.

**Fix.** `ClusterRoutes.check` skips that guard while the cluster waits for word of its disks: it serves nothing and gives no standing already. `--ignore-silent` then does the rest.

**Test.** `PutBackTest.waitingClustersArePutBackThoughAnotherIsGone`.
