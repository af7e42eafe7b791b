# An excluded host passes on states from other clusters

**Open. Found by** a model tester, on real hosts. 0.4.0 has it too.

**How it showed.** With no fault, a game in cluster `a` saved 32 objects of a `survive: cluster` class with the rule `host != h3`. A dump of `b/h3`'s heap had 16 of the new states, and its disk none. With `survive: rack`, the heap had none.

**Cause.** `ClusterRpc` sends each request to a contact in the other cluster, which passes it to the shard's primary. Contacts are dealt from all of that cluster's hosts, whatever the rules say, and any door on its card stands in for a silent one. By reading, moves and reads between clusters take the same path.

**Tried, and not taken in.** In [the experiment](../experiments/allowed-contacts/README.md) a cluster leaves excluded hosts off the list from which its contacts are dealt. It needs no new message.
On real hosts, in one run, `b/h3`'s heap then had none of the 32 states. `noCopyIsSentToAnExcludedHost` passed, as did seeds 1 to 100 and the simulator's `config`, `controller`, `layout` and `scale` tests. The `objects` tests and a rolling upgrade were not run.
Those checks ended too late for 0.4.1, and the patch only narrows the bug. The other two cases still fail: when the classes' rules together exclude most hosts, and when the allowed contacts are out of reach. By reading, a new rule also takes a round of gossip to change the contacts, and each can bear twice as many calls.

| Option, not built | What it needs |
|---|---|
| Contacts for each class, with no door standing in | New fields in the host list and the outlook |
| Ask the contact for the primary's address first | Another round trip, and more connections |

**Test.** `ExcludedContactTest`, of which three cases are expected to fail.
