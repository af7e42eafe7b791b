# Giving up one damaged record lost the objects that were moving into that cluster

**Found by** a tester, a model: 20 of 566 players in one run, and 7 of 421 in another. It was never released.

**How it showed.** Players logged in at a cluster while its operator gave up an unrelated record, for "up to 1" object. Every log-in that was under way became `LOST`, though its sender still carried the state.

**Cause.** The give-up begins an era, which fences the arrivals. The seat then counted as having perhaps had, and lost, any name of that shard. A carried state could so be older, and was not used.

**Fix.** The [digests](bug-give-up-at-sole-heir.md) show that the seat lost nothing of such a name (`Losses.isSpared`). Its carried state is then installed, in the new era. For that the seat's lack of a record
must be the truth, so an heir no longer distrusts an earlier holder's record of a spared name.

**Not taken.** Narrowing `Losses.wroteOff` itself. Backups state their losses as ranges of hashes, and there was no time to prove each of its users.

**What is left.** Tests show that travellers are still lost if the cluster is [also rebuilt after they set out](bug-travellers-lost-after-a-rebuild.md), or if [their shard got no digests](bug-many-ruins-doubt-whole-shards.md).
A rebuild before they set out does no harm. And [a minted id that was deleted and forgotten](bug-give-up-doubts-forgotten-ids.md) is `LOST` for `NOT_FOUND`.

By reading only, so can a name be whose creation was fenced. And travellers are lost if any cluster has given up that whole shard of the class, or if the seat has lost records to an abandonment.

**Cost.** Such an object waits as a lost one would, 22 s or more.

**Test.** `RuinBesideAMoveTest`. Without the rule in `Losses.keepsCarried`, the six travellers of its first case are `LOST`.
