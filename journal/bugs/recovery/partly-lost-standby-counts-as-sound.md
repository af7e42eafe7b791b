# A standby that has given up some shards counts as sound

Found by a review of [another fix](wiped-standby-counts-as-sound.md), and shown in the simulator only.

**How it showed.** Of two clusters, a was put back, and b gave up one of the protected class's two shards. `--keep-older` left the class to a's give-up. That made a's objects in that shard `LOST`, though a had older copies. Its dry run named the loss.

The manual says that such objects come from their standbys, and to repeat `--keep-older` after a standby's give-up. No promise is broken: two of the objects' clusters had failed.

**Cause.** A class is kept or left as a whole, and `OlderCopies.isUnsound` counts only a standby that has given up all of it.

**Not built for 0.4.1.** Counting this standby too would keep the whole class, and undo the later writes that it has in every other shard. A fix must keep a class shard by shard.

**Fix.** [Each id is judged by itself](../../newest-copy-wins.md), so the lost shard has the older copies and the other every write.

**Test.** `NewestCopyTest.aStandbyThatHasGivenUpOneShardStillCountsInTheOther`.
