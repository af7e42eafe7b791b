# Past 1,024 takes from one game server, owners were revoked without being asked to save

**Found by** the clients tester, a model. Of 2,000 players who logged in elsewhere together, 976 lost their last save on HTTP, with no fault.

**Cause.** The leader kept 1,024 notices for a session and dropped the rest, though 4,096 objects may be taken at once.

**Fix.** Only the leader's whole store of notices is bounded, at 100,000, of which doubts may fill half. A renewal carries up to 4,096, those that the owner has yet to hear of first.

That only moved the limit. So the leader now also makes a notice as it applies a revocation, whether or not the store is full. That covers a notice that was lost on its way, too.

**A trap.** A leader that is paused as it applies the revocation would count the owner's lease from too late. It counts from the last time that it handled a notice, a renewal or a sweep. A repeated revocation does not move that.

**Cost.** One notice for each revocation. Past 100,000 wanted objects in a cluster, an owner that hears only by renewal is told of a `take` up to 2 s later, and of a `wait` only when there is room.

**Tests.** `ManyTakesTest` and `SessionsTest.anOwnerIsAskedToSaveThoughTheLeaderHadNoRoomForTheNotice`, which failed before, and `aRevocationThatIsRepeatedIsOutwaitedFromTheFirst`.
