# A backup read states through an excluded host

**Found by** a tester, a model, on real hosts. With `host != h1`, a backup aimed at h2 sent 10 of 64 states through h1, as a capture showed. An export sent none.

**Cause.** The command spreads its calls over every host of a cluster (`Entrances`), so that no one host does all the work. A reader that has finished its own host's shards takes another's, and an excluded host has none of its own. So it passed on more than its share.

**It was wider than reported.** `tenure import` and `tenure restore` use the same entrances, and the new test saw both send states to h1.

**A wrong guess.** The export looked as if it had a mechanism to borrow. It has none: it sends every call to the host that was named. [`AllowedContacts`](../placement/excluded-host-forwards-states.md) covers only requests between clusters.

**Fix.** Before it sends a host a class's states, or asks it for them, the command asks `GET /v1/http-address?class=`. A host that the rules exclude refuses, and gets no more calls with states of that class. A consent lasts a second, since a rule may be applied during a backup of hours.

| Option, not built | Why not |
|---|---|
| Only the named host, as an export does | One host would pass on a whole cluster's states, over the links that replication uses |
| The host refuses the call itself | An import's states are in its memory by then |
| The named host lists only allowed hosts | One list serves all of a backup's classes, and it is read once |

**Cost.** One small call a second for each host and class in use.

**Later, in 0.5.1.** The host that the operator named was still used when no other could be, whatever the rules said. It is now asked too, and the command fails if it refuses. A restore finds that out before it closes the group.

**What remains.** An export, like a game server, talks only to the host that it is given. A host of 0.4.1 ignores the question, and so consents.

**Test.** `ExcludedEntranceTest` puts a tap before each host. `EntrancesTest.theNamedHost…` has the later case.
