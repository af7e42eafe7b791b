# Each election began the wait for a dead host again

Found by the core's tester, a model. One host was dead for good, and a voter restarted every 30 s. Two minutes later the dead
host's replicas were still not rebuilt, beside an idle spare.

**Cause.** The planner waits a minute for a lost host, and timed that from when it, as leader, first saw the loss.

**Fix.** Every host notes when the roster first had another as down (`Absences`), and a new leader counts from then.

**Left.** A host that restarts forgets this, so the wait still begins again if every leader is itself less than a minute old. The same goes
for a host that is set aside as sick, and not down. A dead game server's lease also begins again at each election. That is
open: a follower cannot know when the last renewal was confirmed, so counting from earlier could give an object two owners.

**Cost.** None.

The tester of this fix, a model, saw repair take 83 s, and thinks that one freshly restarted leader is enough to begin the wait again.

**Test.** `ElectionsTest`, which also has the lease's case, as expected to fail.
