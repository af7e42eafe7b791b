# Hosts of 0.2.0 saved where a rule in a newer form forbade it

Found by the operator's tester, a model. Half way through an upgrade, `host != *4` was accepted at an upgraded host. The cluster
that still ran 0.2.0 reported that it conformed, and kept saving on `h4`.

**Cause.** 0.2.0 parses such a rule, and compares its text. Nothing asked whether every cluster would read a new rule as it was meant.

**Fix.** Until the group runs 0.3, `OlderReaders` fetches the hosts of each cluster. Where one may be old, it refuses a new rule that has a
pattern, or whose two readings differ on some host there. The form alone would not tell: `disk != hdd` looks plain, and misses a host tagged `HDD`.

**The same mistake.** The new command trusted an old host to make checks that only new hosts make, so `class apply` lowered `replicas` without
`--force`, and `config add` took a cluster of any release. Both, and `config inject`, first ask the host, and refuse one of 0.2.0. And
under a leader of 0.2.0, `status` gave no release at all. It gives the leader's and the asked host's; nobody has noted the others'.

**Left.** The 0.2.0 command at a 0.2.0 host checks nothing. A host of 0.2.0 that joins later is not held against the rules in force.

**Cost.** While the group has hosts of 0.2.0, a new rule needs every joined cluster to answer.

**Test.** `MixedRulesTest`, `OldHostTest`, `DescriberTest`.

**Since 0.4.0**, which [refuses such hosts](../../refusing-older-releases.md), this fix and its tests are gone.
