# A rebuild and a give-up together lose the objects that were moving into that cluster

**Open.** It is left by [the fix for a give-up alone](bug-give-up-loses-travellers.md). Its author, a model, found it by reading.

**How it showed.** In the simulator six objects set out for a cluster, and their states did not arrive. The cluster was rebuilt, and gave up an unrelated record of their shard. All six were `LOST`, though their
sender still carried them. So they were if the give-up came first and the rebuild ten minutes later, with no claim in between. Either event alone loses none.

**Cause.** `Losses.keepsCarried` reads the digests only for a seat that no rebuild concerns. With that condition lifted, both tests keep their objects.

**A wrong guess** was that any earlier rebuild is enough. A rebuild gives the cluster a new seat, and what sets out for that one is kept.

**Why it stays.** No fix was tried. Nobody has shown that it is safe to lift the condition.

**Cost.** Objects of the damaged record's shard that were on their way before both events, and were not claimed between them, are `LOST`.

**Tests.** `RuinBesideAMoveTest.orBetweenThatAndTheGiveUp` and `orLongAfterTheGiveUpWithNoClaimSince`, which are expected to fail.
