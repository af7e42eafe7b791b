# On a slow network, every cluster lost its standing

**Found by** a model tester, on real hosts.

**How it showed.** With every host 400 ms late, nine hosts in three clusters granted nothing, and owners lost all 24 protected objects.

**Cause.** A call to a cluster was given up after 1.5 s, by its sender and by the door that passes it to the leader. It takes up to eight hops, and its answer is good for 20 s.

**Fix.** `ClusterCalls.renew` takes an answer for as long as a standing lasts, and still tries the next door after 0.2 s. Standing and partings use it, and a door waits as long.
Votes and surveys get eight measured round trips, if that is more than 1.5 s, and [the allowance](../hosts/late-answers-end-host-leases.md).

A cold start waited for every report to be answered or fail. Beside a silent cluster it would now have got only standing that had run out, as a review foresaw.
So it waits 2 s for objections, counted from when enough clusters have agreed. Counted from the request, it would hear no objection on a slow network. A later one still stops the cluster.

**Cost.** Up to 30 calls stay open to each dark cluster. A change among slow clusters is refused until their round trips have been measured again, in 16 s.

**Tests.** `SlowNetworkTest.clustersKeepTheirStanding…`, `soTheyDo…`, `aColdStartBeside…` and `theConfigurationCanBeChanged`.
