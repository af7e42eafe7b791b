# A stale host vouched for put-back disks to owners and looks

**Found by** a model tester, on real hosts. An owner from the snapshot had a write acknowledged under its stale epoch, after the object's new owner had saved elsewhere.

**Cause.** The first fix made only grants ask whether the disks were vouched for.

**Fix.** Saves, renewals, looks and milestones ask too. [`stale-host-vouches`](stale-host-vouches.md) has the mechanism and its cost.

**Test.** `ColdStartTest.norDoesItLetAnOwner…`.
