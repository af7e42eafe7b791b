# A waiter lost its place when the object moved (open)

**Found by** a model tester, on real hosts with no fault. Five servers in two clusters waited for one object, and 18 of 120 lines were served out of order (`audit/waiters.py`). Nothing was lost.

**Cause.** A follower goes straight to the object's new home, and can get there first. The line then arrived during its try, and the end of that try dropped the place that had just been kept. Kept places were also put ahead of followers that already stood in line.

**Fix.** A try gives up only a place that it had when it began. The line that arrives is merged with the followers that are there. A waiter's asks carry its age, so one that does lose its place is put back where it belongs.

The age alone passes the tests; the other two are by reading. Real hosts then served 120 lines of 120 in order. In the simulator, with answers between clusters delayed at random:

| Delay, at most | Lines out of order, of 40, before | After |
|---|---|---|
| 0.3 ms | 0 | 0 |
| 1 ms | 19 | 1 |
| 3 ms | 15 | 9 |
| 10 ms | 25 | 26 |

**What is left.** The holder gives the state to any waiter of the cluster that the object has left for, but the line only to the first. If a later one's answer overtakes that, it is granted first. By reading, the line must be kept beside the pointer and go with every copy of the state, and an arrival must be installed without a grant when it is another's turn. Holding followers back for a fixed time would only make it rarer, and leave a busy object idle.

**Tests.** `LineInAMoveTest`, whose last case is expected to fail.
