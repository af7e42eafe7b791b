# A lost route between two racks closed most shards

**Found by** a model tester, on real hosts. 0.4.0 has it too.

**How it showed.** Two racks of three were cut from each other, and both reached the leader's. 76 shards of 128 stayed closed until the cut healed, and nearly every login ended `UNKNOWN`. In a cluster of three hosts, one link was enough.
Cutting one of those racks from everything failed no login.

**Cause.** The leader excluded one side of the dispute, and took that back within a second, since the host answered the leader's own probes. It had no substitute, so it was in the next term, which could not open.

**Fix.** Such a host stays excluded until it and its opponents have answered each other's probes, both ways (`Separations`).
So the right side must lose. Each party probes the other's rack, and the one that reaches fewer goes (`ReachSurvey`). A tie goes against a rack that has lost before, as only a third of the hosts may be excluded.

**Tried.** Preferring that rack only for the accused, and not for a witness, excluded hosts of both racks in 3 runs of 80. With no survey, one host that was cut from a rack kept that whole rack out, and stopped all saves.

**Cost.** `HealthProbe` has a new field. A host of 0.4.0 passes no probe on, so nothing changes until the whole cluster runs 0.4.1. A new leader does not know the opponents, so it lets the host back once, and shards stall for 2 or 3 s again.

**Left.** With one rack left out, saves fail, as when it is lost. On real hosts they ended `UNAVAILABLE` or `UNKNOWN`, and not `RULES_UNMET`, which was not traced. They could go on if every primary were in the third rack, which was not tried (`PartialCutTest.andSaved`).
On one shift of three, `inACutBetweenTwoRacks…` has three saves wait out an attempt of 5 s. They went to an excluded host just as their shard moved, and seem to have been passed on across the cut.

**Test.** `PartialCutTest.whileTwoRacksOfThreeAreApartObjectsAreStillGranted`.
