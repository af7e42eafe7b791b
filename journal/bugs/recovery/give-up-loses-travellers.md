# Giving up one damaged record lost the objects that were moving into that cluster

**Found by** a tester, a model: 20 of 566 players in one run, and 7 of 421 in another. It was never released.

**How it showed.** Players logged in at a cluster while its operator gave up an unrelated record, for "up to 1" object. Every log-in that was under way became `LOST`, though its sender still carried the state.

**Cause.** The give-up begins an era, which fences the arrivals. The seat then counted as having perhaps had, and lost, any name of that shard. A carried state could so be older, and was not used.

**Fix.** The [digests](give-up-at-sole-heir.md) show that the seat lost nothing of such a name (`Losses.isSpared`). Its carried state is then installed, in the new era. For that the seat's lack of a record
must be the truth, so an heir no longer distrusts an earlier holder's record of a spared name.

**Not taken.** Narrowing `Losses.wroteOff` itself. Backups state their losses as ranges of hashes, and there was no time to prove each of its users.

**What it left.** Travellers were still lost if the cluster was also rebuilt after they set out, if their shard got no digests, or if any cluster had given up that whole shard.
Release 0.4.0 closed those by taking [the way not taken here](../../missing-record-verdict.md), and deleted this rule.

**Cost.** Such an object waits as a lost one would, 22 s or more.

**Test.** `RuinBesideAMoveTest`. Without the rule in `Losses.keepsCarried`, the six travellers of its first case are `LOST`.
