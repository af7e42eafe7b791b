# After a rebuild, a class that the survivor never heard of opened empty

**Found by** one of the core, configuration and follow-up testers, all models.

**How it showed.** A class was added and filled while one rack of four was down. After a rebuild from that rack its objects were `NOT_FOUND`, or were created again.

**Cause.** Shards that the map lacked were taken for new ones.

**Fix.** The classes that [may be older](recover-serves-older.md) come from the configuration, and no shard opens until all of theirs are placed and marked. One that no survivor has a term of is then lost. A class that the lost hosts could not have written to opens empty, as it is.

**Cost.** As there.

**Test.** `RebuildTest.aClassThatTheSurvivorNeverHeardOfIsLostAndNotNew`.
