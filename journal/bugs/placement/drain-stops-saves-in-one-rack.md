# A drain left every copy in one rack, which stopped saves

**Found by** the tester of the placement fixes, a model. With one rack and one more host down, the last live host outside the large rack was drained. All 16 saves were refused, and `drain --wait` exited 0.

**Cause.** It came of [demanding two racks](K11-all-copies-in-one-rack.md). The placer ranks leaving a drained host above a second rack, the balancer does too, and `Departure.stall` did not ask `TwoRacks`.

**Fix.** Where the placer's choice would refuse saves, `TwoRacks.place` searches again with the second rack as a strict rule. So a drained host keeps its replica, or is called back, as for any strict rule. The planner, `safe-to-stop` and the drain's verdict all go through it, and the balancer makes no move that would refuse saves.

**Not taken.** Ranking the safeguard above leaving for every shard. A drain of one of two racks, after which saves go on as `relaxed`, would never end.

**Cost.** A second search for each shard while only one rack is left.

**Tests.** `OneRackLeftTest.aDrainStallsRatherThanLeaveOneRack` and `aDrainedHostIsCalledBackToBeTheSecondRack`.
