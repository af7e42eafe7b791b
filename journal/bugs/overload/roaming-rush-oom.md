# A rush for large objects that have standbys ended their holder

Found by the core, moves and stress testers, all models, who each met it in their own way.

**How it showed.** Game servers in one cluster claimed 120 `survive: cluster` objects of 4 MB from another, over real round trips. The holder ran out of heap.

The cause, the fix and its cost are those of [the burst of claims](claims-crash-the-holder.md). Here each state was read twice, for the answer and for the
standbys, and kept for a round trip. The turn's one copy serves both.

**Test.** `LargeBurstTest.claimsFromAnotherCluster`.
