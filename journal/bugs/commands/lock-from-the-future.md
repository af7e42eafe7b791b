# After the clock was set back, a host's start waited for it to catch up

**Found by** the model that fixed [the launcher's lock](launcher-two-containers.md), by reading.

**Cause.** Only its age broke the lock of a start that was killed, and a lock from the future has none.

**Fix.** A live holder touches its lock every 5 s. So one that is still dated over a minute ahead after 10 s is broken.

**Cost.** None.

**Test.** `LauncherTest.soIsOneFromBeforeTheClockWasSetBack`. It was not run without the fix, where it would wait until the year 2099.
