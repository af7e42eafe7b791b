# Past 256 damaged records in one give-up, the further shards are doubted whole

**Open.** It is left by [the fix that records digests](bug-give-up-at-sole-heir.md). Its author, a model, found it by reading.

**How it showed.** In the simulator a cluster gave up 256 records of one shard and one of the next. Six other objects that were moving into the second shard were `LOST`, though their sender still carried them.
With 255 and one, all were kept. They were also kept beside 257 in a single shard, since one change gives up at most 256 of a shard.

**Cause.** To bound the configuration, `GiveUps` records at most 256 digests in a change. It gives up the records of the further shards without any, so each might have been any name of its shard.

**Why it stays.** No fix was tried.

**Cost.** Objects that are moving into those shards are `LOST`. By reading, so are those that a sole heir has yet to take there.

**Test.** `RuinBesideAMoveTest.andIfThereIsOneRecordMore`, which is expected to fail.
