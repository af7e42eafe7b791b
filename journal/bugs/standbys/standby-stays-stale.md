# A standby stayed stale if the primary stopped before its copy had failed

**Found by** the model that fixed [a bug beside it](standby-misses-a-write.md), by reading, and then shown in the simulator.

**How it showed.** One standby was cut off, an object was saved, and its home's hosts restarted at once. Two minutes after the cut had healed, that standby still had the older state.

**Cause.** The note that a standby missed a change was written only when the copy failed.

**Fix.** The commit that says that one standby has a change also sets `missed`, unless all have it by then. The `Recopier` clears the notes once all have answered, in one commit for each shard every 100 ms.
A change is acknowledged before that first commit, so a new primary's sweep also sends `unconfirmed` records again.

**A wrong turn,** caught by reading. A turn that had sent nothing counted as one whose copies had all arrived, which would have cleared `unconfirmed`. Copies now belong to a sequence number.

**Cost.** With two standbys, up to one more head-only entry for each protected change. Nobody waits for it but a call that meets its key's lock. It was not timed.

**Test.** `MissedCopyTest.soItDoesIfThePrimaryStopsBeforeThatCopyHasFailed`.
