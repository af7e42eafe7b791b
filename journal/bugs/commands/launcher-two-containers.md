# Two containers that share a cache folder break each other's lock

**Found by** the tester of the input fixes, a model, twice of two. One host exited 1, and no cache was made.

**Cause.** It comes of [breaking a lock that names the waiting process](launcher-lock-own-pid.md): in two containers, two live processes have one id.

**Fix.** Only a lock's age breaks it. Each rehearsal has a folder of its own, and a holder removes the lock only if it is still its own, so one that was paused past that age harms nobody.

**Cost.** After a kill during the first start, the next waits for up to two minutes, and says so.

**Tests.** `LauncherTest.aFreshLockIsAwaitedWhateverProcessItNames`, which failed before, and `aHolderWhoseLockWasBrokenLeavesTheNextHoldersLockAndRehearsal`.
