# A primary with no wide-area route could save no escrow and create no name

**Found by** the core tester, a model. It lasted as long as the cut, while `status` and `/health` were green.

**Cause.** A primary sent its requests to other clusters only over its own links, and health looks only at replication.

The fix and its cost are those of [the leader's lost route](leader-cut-from-wan.md). The host logs a warning for each peer that it reaches only through another.

**Test.** `OneHostsFaultTest.aPrimaryWithNoRouteToTheOtherClustersStillSavesAndCreatesNames`.
