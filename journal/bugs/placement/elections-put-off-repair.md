# Each election began the wait for a dead host again

Found by the core's tester, a model. One host was dead for good, and a voter restarted every 30 s. Two minutes later the dead
host's replicas were still not rebuilt, beside an idle spare.

**Cause.** The planner waits a minute for a lost host, and timed that from when it, as leader, first saw the loss.

**Fix.** Every host notes when the roster first had another as down (`Absences`), and a new leader counts from then.

That was not enough. The tester of this fix, a model, saw repair take 83 s: a host that restarts forgot the time, and one such leader began the wait again.
So did any new leader for a host that was set aside, and not down. `Absences` now counts both, and the leader logs how far the waits have got.

**Cost.** One small command every 4 s or so, during the first minute of an absence. A restarted leader may wait that much longer.

**Tests.** `ElectionsTest`'s first two.
