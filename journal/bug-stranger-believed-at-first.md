# Without TLS, a caller that knew only addresses believed whoever answered there

It was what was left of [a client that wandered](bug-client-wanders-to-other-group.md) and of [a blank host that did](bug-K10-blank-host-joins-foreign-group.md).

**The two runs.** In one, a new game server of the staging group names three seeds, of which two are down. In the other, a new game server of production names the same three, two are down,
and the third address has passed to staging. Every byte that either side sends or gets is the same.

**A wrong guess.** This was first called unfixable, because the first run "must be served". It need not be: a delay is allowed, and a player's save in the wrong group is not. And a caller can be given more than addresses.

**Fix.** Clients, HTTP sessions and hosts can name their group, by the id that minted ids and pings already carried. `tenure status` shows it.
A new client with neither that nor TLS needs more than half of all its seeds. A host that names its group drops every other group's packets, as it would after its first configuration.

| Weighed, and not built | Why not |
|---|---|
| A name that the operator chooses | It must be stored and agreed, a group that exists has none, and a copied staging setup has the same one |
| Require the id always | It does not exist before the founding, and a first try on one machine would need it too |
| Let the one seed vouch for the silent ones, as a leader does for a new host | It needs a new call, and a stranger that once had those addresses would vouch too |
| The id in the binary `open_session` | A client checks each connection's `origin` before it sends anything, and that works with hosts of 0.3.1 |

Dropping packets was not enough for hosts. A cluster that is in no group yet stamps none, so a named host waits until the cluster is in its group.
And a first configuration can reach it through the controller's log, so it checks that too. Each has a planted bug.

**Cost.** A client with neither TLS nor the id cannot start while half of its seeds are down, so two seeds are worse than one or three. Its error says what to do.

**What remains.** With neither, a single seed is believed, or several that have mostly passed to one other group. So is any host that is asked for an HTTP session.

**Tests.** `StrangerTest`, `NamedGroupTest`, `LabTest.opensASessionOnlyInTheGroupThatIsNamed`, and `believesASeedThatAnswersAlone…` in the conformance suite.
