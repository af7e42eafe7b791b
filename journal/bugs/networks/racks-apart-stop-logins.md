# A lost route between two racks closed most shards

**Found by** a model tester, on real hosts. 0.4.0 has it too.

**How it showed.** Two racks of three were cut from each other, and both reached the leader's. 76 shards of 128 stayed closed until the cut healed, and nearly every login ended `UNKNOWN`. In a cluster of three hosts, one link was enough.
Cutting one of those racks from everything failed no login.

**Cause.** The leader excluded one side of the dispute, and took that back within a second, since the host answered the leader's own probes. It had no substitute, so it was in the next term, which could not open.

**Fix.** [Replication goes around the cut](one-link-stops-all-saves.md), so nobody is excluded, and saves go on too.

**Tried first.** The host stayed excluded until it and its opponents had answered each other's probes. So the right side had to lose: each party probed the other's rack, and the one that reached fewer went.
Logins went on, but saves failed for as long as a rack was left out, and one lost link could bring that about. It was undone.

**Test.** `PartialCutTest.whileTwoRacksOfThreeAreApartObjectsAreStillGranted`.
