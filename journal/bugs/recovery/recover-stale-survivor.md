# A rack that was down when the others were destroyed served what it had then

**Found by** one of the core, configuration and follow-up testers, all models.

**How it showed.** With three racks, twenty objects that had moved away were granted again, and both owners saved. With four, objects came back a version short.

**Cause.** The rebuilt controller began from the survivor's own map, in which that was still a member of every open term.

**Fix.** For the moves, [the shared fix](recover-two-owners.md), which also has the cost. For the writes, [shards that may be older are lost](recover-serves-older.md).

**Test.** `RebuildTest.anObjectThatLeftMeanwhileHasOneOwner` and `whereTheLostHostsCouldSaveAlone…`.
