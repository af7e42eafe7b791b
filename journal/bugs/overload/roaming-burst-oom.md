# A burst of roaming activations ran two of the home's three hosts out of heap

Found by the core, moves and stress testers, all models, who each met it in their own way.

**How it showed.** One game server activated 240 objects of 4 MiB that rested in another cluster, whose hosts had heaps of 256 MiB. The same burst at home was refused, and harmless.

The cause, the fix and its cost are those of [the burst of claims](claims-crash-the-holder.md). The claimant's host counts each state that arrives as well, in `Search.receive`.

**Test.** `LargeBurstTest.claimsFromAnotherCluster`.
