# Each election gave a dead game server a whole lease again

Known as K27, from the model that listed the promises.

**How it showed.** With a new leader every few seconds, a killed game server's session never ended, and its objects stayed `OWNED`.

**Cause.** Only the leader knew when a session was last renewed, so its successor had to count from its own election.

**Fix.** A majority of the voters notes each renewal, and the leader asks a majority before an expiry. The same change mends
[starved-rack-evicts](starved-rack-evicts.md).

The clocks are in memory, so [restarts did the same](restarting-voters-keep-dead-session.md) until that was mended too.

**Cost.** See that entry.

**Tests.** `ElectionsTest.aDeadGameServersSessionEndsThoughNoLeaderLastsALease`. `SessionsTest.aNewLeaderStartsEveryLeaseAgain` demanded the bug, and is now
`aNewLeaderNeitherShortensNorRestartsALease`.
