# A claim that was refused for want of a standby took its object out of service

**Found by** the moves tester, a model.

**How it showed.** Both standbys of a cluster were dark. Each object that it asked for left its healthy home, and could be neither
installed nor passed on.

**Cause.** The search checked its shard's rules before fetching, but not its standbys.

**Fix.** Before its first fetch or scout, and again after a wait, a search asks its standbys whether one could save the object
(`SeatRecords.askForRoom`).

**First try.** Only refusing while both standbys seemed dark. That missed the seconds before they do, and standbys that answer but
cannot save.

**Cost.** A `survive: cluster` object that comes from another cluster, and was not prefetched, waits for one more round trip to the
nearer standby. One optional field.

**Tests.** `TrapsTest.aClusterWithNoStandbyFetchesNothing`, for all three.
