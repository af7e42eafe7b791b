# An excluded host passes on states from other clusters

**Open. Found by** a model tester, on real hosts. 0.4.0 has it too.

**How it showed.** With no fault, a game in cluster `a` saved 32 objects of a `survive: cluster` class with the rule `host != h3`. A dump of `b/h3`'s heap had 16 of the new states, and its disk none. With `survive: rack`, the heap had none.

**Cause.** `ClusterRpc` sends each request to a contact in the other cluster, which passes it to the shard's primary. Contacts are dealt from all of that cluster's hosts, whatever the rules say, and any door on its card stands in for a silent one. By reading, moves and reads between clusters take the same path.

**Test.** `ExcludedContactTest`, of which three cases are expected to fail.
