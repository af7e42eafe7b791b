# A suspended game server went on owning its objects

**Found by** reading; the docs admitted it. No run showed it.

**Cause.** A monotonic clock stands still while its machine is suspended, so the lease seemed to have time left.

**Fix.** Both clients add every jump ahead of the wall clock, past 50 ms, to the clock that leases go by. Hosts do not: one that was suspended should still be restarted.

**Cost.** A wall clock that is set forward by 8 s or more can end a session. `isOwned()` reads one more clock.

**Tests.** `LeaseTest.aLeaseRunsOutWhileTheMachineIsSuspended`, `SleepWatchTest`, and one in `test_client.py`. No real machine was suspended.
