# A class was called protected while a standby had shards with every replica down

**Found by** the tester of the commands' fixes, a model, twice of two. That standby was then picked as heir over a healthy one, and 9 of 32 objects stayed `UNAVAILABLE`.

**Cause.** `SavingTables.saves` looked at lost shards and unmet placements. A shard that is only out of reach keeps its placement, so it is neither. `Previews.preview` looked at placements alone, and missed lost shards too.

**Fix.** Both ask `Terrain.outOfReach`: an opened shard needs a complete copy in a running process of its term, the same evidence as `safe-to-stop` wants. Heirs and standbys are chosen by the first, and naming such a cluster needs `--force` by the second.

**Not taken.** `Outage`, which `status` lists. It also covers each change of members, so the verdict would flicker while replicas move.

**Cost.** None.

**Test.** `SaveReviewTest.aClusterWithShardsOutOfReachIsNeitherStandbyNorHeir`.
