# A restore flooded the standbys with purges, and gave up with the group closed

**Found by** seed 2117343 of the simulator, and traced by a tester, a model.

**How it showed.** With slow disks and hundreds of minted objects to delete in a shard, every step of the sweep timed out.

**Cause.** A standby noted each purge in one mark, with a commit for each under that mark's lock. The queue outlasted the
requests, and their repeats kept it full.

**Fix.** All the changes that wait for a mark share its next commit (`ServedShard.raise`). That also serves a game that deletes
many ids at once. On real hosts with 60 ms syncs, 1,500 such objects took 13 s, where the restore had not ended after 8 minutes.

**Not taken.** An earlier attempt narrowed the sweep after each failure. It could not work, as the tombstones of the first step
were purged again 30 s later, all at once.

**Cost.** None.

**Tests.** `AcrossARestoreTest.manyMintedObjectsAreClearedFromSlowStandbys`.
