# One host's lost wide-area route stopped its whole cluster, if it led

**Found by** the configuration tester, a model. A minute after the leader alone was cut from the other clusters, every activation was refused.

**Cause.** Only the leader asks for standing, and only over its own links. Nothing in the cluster judged those.

**Fix.** When a call to another cluster goes unanswered, `Bypasses` probes the peer both directly and through a neighbour. If only the neighbour gets
an answer, later calls go that way, inside a `RelayedPacket`, until the direct probe is answered again. It is done in `Messenger`, so standing, votes, gossip and cluster requests all have it.

**Way not taken.** Setting the host aside, and handing its office on. That needs a verdict on wide-area links and a probation for it, does nothing where a
shard has no substitute, and cannot tell a lost route from a cluster that is cut off, whose office would go from hand to hand.

**Cost.** Two new messages, sent once the whole group runs 0.3.1. A host that calls a dark peer sends it two probes a second. The first call to each peer still fails, and the bypass opens a second later.

**Test.** `OneHostsFaultTest.aLeaderWithNoRouteToTheOtherClustersKeepsItsClustersStanding`.
