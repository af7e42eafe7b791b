# Without TLS, a caller that knew only addresses believed whoever answered there

It was what was left of [a client that wandered](../clients/client-wanders-to-other-group.md) and of [a blank host that did](../rollbacks/K10-blank-host-joins-foreign-group.md).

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

**What remained.** With neither, a single seed was believed, or several that had mostly passed to one other group. So was any host that was asked for an HTTP session.
In one run the seed is ours, and in the other a stranger's that answers alike, so only refusing both ends it.

**Second fix.** Without TLS, and beyond loopback, the id is required. The objection above falls away, since it is needed only to join a group that exists: forming, founding and `config add` name the very folders and clusters.

| Choice | Why |
|---|---|
| Libraries refuse as they are made, by the text of their seeds | The error comes at once, and not after 15 s of dialling. A name that resolves to loopback counts as beyond it, since it can move |
| Hosts refuse for HTTP only | A library of 0.4.1 that names its group sends no id, and must work during the upgrade |
| `TENURE_GROUP` | The upgrade then needs no new build of a game. It is read only where the id is required, so it cannot misdirect a test on loopback |
| No `group=any` | It would be the bug, kept as an option |
| A wiped host needs it too, though the roster has its name and address | A stranger's roster may have both, for its own host that was there before |
| The majority of seeds stays | On loopback, labs pass ports to each other |

On real hosts with addresses beyond loopback, a group was founded and a second cluster added with no id. A fourth host waited and said why, and joined once it had the id.
The Java client and `tenure load` were refused without it, and served with it.

**An oversight.** `object write`, `object delete` and `history erase` open sessions over HTTP too, and were refused with no option to give. A tester, a model, found that on real hosts. They now name the group of the host that the operator has named.

**Tests.** `StrangerTest`, `NamedGroupTest`, `LabTest.opensASessionOnlyInTheGroupThatIsNamed`, and `believesASeedThatAnswersAlone…` and `needsItsGroupBeyondLoopback…` in the conformance suite.
