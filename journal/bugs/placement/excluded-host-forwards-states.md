# An excluded host passed on states from other clusters

**Found by** a model tester, on real hosts. 0.4.0 has it too.

**How it showed.** With no fault, a game in cluster `a` saved 32 objects of a `survive: cluster` class with the rule `host != h3`. A dump of `b/h3`'s heap had 16 of the new states, and its disk none. With `survive: rack`, the heap had none.

**Cause.** `ClusterRpc` sends each request to a contact in the other cluster, which passes it to the shard's primary. Contacts are dealt from all of that cluster's hosts, whatever the rules say, and any door on its card stands in for a silent one. By reading, moves and reads between clusters take the same path.

**Tried, and not taken in.** In [the experiment](../../../experiments/allowed-contacts/README.md) a cluster leaves excluded hosts off the list from which its contacts are dealt. It needs no new message.
On real hosts, in one run, `b/h3`'s heap then had none of the 32 states. `noCopyIsSentToAnExcludedHost` passed, as did seeds 1 to 100 and the simulator's `config`, `controller`, `layout` and `scale` tests. The `objects` tests and a rolling upgrade were not run.
Those checks ended too late for 0.4.1, and the patch only narrows the bug. The other two cases still fail: when the classes' rules together exclude most hosts, and when the allowed contacts are out of reach. By reading, a new rule also takes a round of gossip to change the contacts, and each can bear twice as many calls.

**Fix.** For a class with a rule that can exclude hosts, the sender first asks the far cluster, in a request with no state, for three hosts that the rules allow (`AllowedContacts`). It uses only those, and asks again
when they have failed, when the configuration changes, or after 30 s unused. A contact passes no state on to a primary that is excluded itself. If the far cluster has no allowed host, requests with a state are `RULES_UNMET`, and the rest go as before.

| Option, not built | Why not |
|---|---|
| Contacts for each class, dealt with the others | New fields in the host list and the outlook, and a new rule takes a round of gossip |
| Go straight to each shard's primary, learnt as a shortcut | The first call to every shard pays a round trip, which with 1,024 shards is most logins of a quiet hour. And it opens a link to every host |

**A wrong guess.** `Rule.mayExclude` looked like the test of which classes need this. But `at most 1 per rack` excludes a host with no rack, so nearly every class would have paid. A spread no longer counts.

**Measured.** The same run on real hosts: the heap of `b/h3` had none of the 32 states, and those of `b/h1` and `b/h2` had 31 and 32.

**Cost.** Other classes pay one look-up in a map for each request between clusters. These pay one more round trip at a host's first request to a cluster, and take no shortcuts, so a busy one's copies make one more hop in the standby.
While the far cluster has a host of 0.4.1, its contacts are used as before.

**Test.** `ExcludedContactTest`.
