# A rebuild and a give-up together lost the objects that were moving into that cluster

**Found by** the author of [the fix for a give-up alone](give-up-loses-travellers.md), a model, by reading. Fixed in 0.4.0.

**How it showed.** In the simulator six objects set out for a cluster, and their states did not arrive. The cluster was rebuilt, and gave up an unrelated record of their shard. All six were `LOST`, though their
sender still carried them. So they were if the give-up came first and the rebuild ten minutes later, with no claim in between. Either event alone lost none.

**Cause.** `Losses.keepsCarried` read the digests only for a seat that no rebuild concerned.

**A wrong guess** was that any earlier rebuild is enough. A rebuild gives the cluster a new seat, and what sets out for that one is kept.

**Fix.** [The verdict](../../missing-record-verdict.md) says that the seat has lost nothing of such an id. The object then takes the path of a rebuild alone, where `Verification` asks every other seat before a carried state is let in.
That is why it is safe: no new path was made.

**Not taken.** Lifting the condition in `keepsCarried` also passed both tests, but would have installed the state by a path of its own that nobody had shown to be safe.

**Tests.** `RuinBesideAMoveTest.orBetweenThatAndTheGiveUp` and `orLongAfterTheGiveUpWithNoClaimSince`.
