# A shard with one copy waited for those with two

**Found by** a review.

**Cause.** It was first in the queue. But it needed one of the places that the others held until they ended, and then shared the throttle with them, and with its own other substitute.

**Fix.** It has places of its own, and one of its substitutes waits for no other copy's bytes. [The figures](../../repair-in-cells.md#counted-again) are from the simulator.

**Cost.** Other repairs stand still meanwhile on a host that is at its throttle.

**Test.** `RepairPaceTest.aShardWithOneCopyWaitsForNoneThatHasTwo`.
