# Past 1,024 takes from one game server, owners were revoked without being asked to save

**Found by** the clients tester, a model. Of 2,000 players who logged in elsewhere together, 976 lost their last save on HTTP, with no fault.

**Cause.** The leader kept 1,024 notices for a session and dropped the rest, though 4,096 objects may be taken at once.

**Fix.** Only the leader's whole store of notices is bounded, at 100,000, of which doubts may fill half. A renewal carries up to 4,096, those that the owner has yet to hear of first.

**Tried,** on paper. A notice made when the revocation is applied would need no store, but a leader that is paused just then would count the owner's lease from too late.

**Cost.** None. Past 100,000 wanted objects in one cluster, owners that hear only by renewal can still go untold.

**Test.** `ManyTakesTest`, which failed before.
