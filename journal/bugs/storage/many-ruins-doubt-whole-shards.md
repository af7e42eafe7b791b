# Past 256 damaged records in one give-up, the further shards were doubted whole

**Found by** the author of [the fix that records digests](../recovery/give-up-at-sole-heir.md), a model, by reading. Fixed in 0.4.0.

**How it showed.** In the simulator a cluster gave up 256 records of one shard and one of the next. Six other objects that were moving into the second shard were `LOST`, though their sender still carried them.
With 255 and one, all were kept. They were also kept beside 257 in a single shard, since one change gives up at most 256 of a shard.

**Cause.** To bound the configuration, `GiveUps` recorded at most 256 digests in a change. It gave up the records of the further shards without any, so each might have been any name of its shard.

**Fix.** A shard whose digests do not fit is left to the next change, and the change's summary ends "run this again for at least N more". A dry run says so too.

| Not taken | Why |
|---|---|
| Repeat the change unasked | Each uses one of 511 eras and ends the cluster's sessions, and the dry run showed only the first |
| No limit | 1,024 shards of 256 records would put 10 MB in the configuration at once, and for good |

**A shard reports only 256 at a time.** On real hosts 572 records took three changes, and the second said nothing of the 63 that were left. So a change that is full says that there may be more (`soItDoesIfOneShardHasMoreThanItReports`).

**Cost.** One change for every 256 records. Those that are left stay refused meanwhile.

**Tests.** `RuinBesideAMoveTest.andIfThereIsOneRecordMore` and `aGiveUpThatLeavesRecordsSaysSoAndTheNextTakesThem`.
