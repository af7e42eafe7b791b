# A restore gave up at a host that had been paused

**Found** by seed 4103008 on `99a6a0f7`. A host was paused as a restore began, and was asked for a step just as it woke. It answered `CONFLICT`, "the configuration changed during the restore", which ends the command. Nothing was lost, but the group stayed closed until the restore was run again.

**Cause.** `Rewriter.requireLoading` took any other version than the restore's for a later one. Most steps catch up with the group first, and `finish` does not.

**Fix.** An earlier version is `UNAVAILABLE`, which is repeated. That covers every step, where catching up in `finish` would have covered one. `RestoreAtALaggardTest` holds it, and the seed passes on its commit with this change.
