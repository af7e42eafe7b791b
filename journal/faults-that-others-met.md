# Faults that other systems met

Each report is of another system. The tests are in `sim` unless a module is named.

| Report | Scenario | Test |
|---|---|---|
| Orleans 5536 | Everything starts cold with clients already claiming | `RestartsTest.claimantsThatCameBefore…` |
| Orleans 8242, Dapr 9514 | The old owner's write arrives after the new owner has loaded | `OwnershipTest.theOldOwnersLateWrite…` |
| Akka.NET 6973 | Every host restarts in turn under load, the leader last | `RestartsTest.everyHostRestartsInTurn…` |
| Akka 27488 | A cluster is retired together with its heir, or just before it | `RestartsTest.aClusterIsRetiredTogether…`, `HandoverTest.anHeirRetiredInItsTurn…` |
| Akka 22289 | A host restarts with another shard count or cluster name | `RestartsTest.aRestartedHostCannot…`, `RosterTest.anotherHostsFolder…` |
| Dapr 1.17.4 | One host is slow during a change | `LeasesTest.aSlowHostIsNamed…` |
| Consul 843, CASSANDRA-19221 | Another group reuses an address; two hosts swap addresses | `GossipTest.aStrangerAtAMembers…`, `VettingTest`, `BelongingTest`, `GossipTest.hostsThatSwap…`, `RosterTest.hostsMaySwapAddresses` |
| Consul 5928 | A half-connected host accuses healthy ones | `FailoverTest.aHalfConnectedHost…` |
| Serf 606 | Old gossip is replayed after leave, rejoin, leave | `GossipTest.lateAndRepeatedGossip…` |
| Scylla 5164 | A change comes from a host whose clock is a year ahead | `DecidingTest.aClockAYearAhead…` |
| Elasticsearch 46128, Ceph 22797 | Many copies are admitted at once just under a disk limit | `DiskTest.repairWithFrozenReadings…` |
| Ceph 22255 | The source of a copy dies, and its reservation leaks | `RepairTest.aReservationEnds…` |
| Helix 2885 | The mover crashes, and the wrong copy is dropped | `RepairTest.noCopyIsDroppedWhenThePlanner…` |
| CockroachDB 152596 | Single-copy shards wait behind other repairs | `RepairTest.lastCopiesOvertake…` |
| CockroachDB 94809, 108420 | A drain would break a rule; an idle layout keeps moving | `DrainTest.aDrainThatWouldBreak…`, `RulesTest.replicasAndPrimariesAreEven…` |
| Elasticsearch 108594 | Explain and the placer disagree | `placement`: `BruteForceTest.aHostThatIsCalledAllowed…` |
| SOLR-9381 | Free disk is read from the wrong file system | `DiskTest.aHostOverItsThresholdCounts…`; `host`: `FolderDiskTest.theQuotaBoundsFreeSpace` |
