# A standby stays stale if the primary stops before its copy has failed

**Open.** Found by the model that fixed [a bug beside it](bug-standby-misses-a-write.md), by reading, and then shown in the simulator.

**How it showed.** One standby was cut off, an object was saved, and its home's hosts restarted at once. Two minutes after the cut had healed, that standby still had the older state. Without the restart it gets the new one.

**Cause.** The note that a standby missed a change is written only when the copy fails. The object's next write mends the copy.

**Test.** `MissedCopyTest.soItDoesIfThePrimaryStopsBeforeThatCopyHasFailed`, which is expected to fail.
