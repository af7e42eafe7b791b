# A suspended game server went on owning its objects

**Found by** reading; the docs admitted it. No run showed it.

**Cause.** A monotonic clock stands still while its machine is suspended, so the lease seemed to have time left.

**Fix.** Both clients count leases by Linux's boot clock. Java can read that only from `/proc/uptime`, which is too slow for `isOwned()`, so it does so when the wall
clock has jumped. Hosts are unchanged. So are other systems, and a virtual machine that is frozen with all its clocks.

**Tried.** The first fix counted every jump ahead of the wall clock. That needs no Linux, but a clock that is set forward would have ended every session, and wall clocks are promised to decide nothing.

**Cost.** `isOwned()` reads one more clock.

**Tests.** `LeaseTest.aLeaseRunsOutWhileTheMachineIsSuspended`, `SleepWatchTest`, and one in `test_client.py`. No real machine was suspended.
