# A suspended game server went on owning its objects

**Found by** reading; the docs admitted it. No run showed it.

**Cause.** A monotonic clock stands still while its machine is suspended, so the lease seemed to have time left.

**Fix.** Both clients count leases by Linux's boot clock. Java can read that only from `/proc/uptime`, which is too slow for `isOwned()`, so it does so when the wall
clock has jumped. A host's one clock does the same, so its core sees a suspension as a pause. Off Linux, the Java client counts every jump ahead of the wall clock, which is safe
for one who only holds leases, and Python on macOS uses `CLOCK_MONOTONIC`, which runs on there.

**What is left.** A virtual machine that is frozen with all its clocks reads the same from every one of them as one that was never frozen, so no program can tell. A host off Linux counts no
suspension: it also waits leases out, so a wall clock that was set ahead would make it grant too early. In both cases writes are still fenced by epochs.

**Tried.** The first fix counted every jump ahead of the wall clock. That needs no Linux, but a clock that is set forward would have ended every session, and wall clocks are promised to decide nothing.

**Cost.** `isOwned()`, and each look at a host's clock, read one more clock.

**Tests.** `LeaseTest.aLeaseRunsOutWhileTheMachineIsSuspended`, `SleepWatchTest`, `LoopTest.theTimeForWhichTheMachineWasSuspendedHasPassed`, and one in `test_client.py`. No real machine was suspended, and nothing was run off Linux.
What is left is [open](frozen-clocks.md).
