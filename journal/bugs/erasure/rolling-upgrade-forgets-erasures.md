# 0.4.0's erasures were lost with their cluster for an hour after the upgrade

**Found by** a model tester, once on real hosts. A cluster was lost 70 s after a rolling upgrade, and abandoned. The group's own backup then revived both erased players.

**Cause.** A sweep tells the directory of erasures only once the whole group runs 0.4.1. A shard's first sweep comes before that, and the next was hourly.

**Fix.** The `Housekeeper` sweeps every shard again when the group's release reaches 0.4.1.

**What is left.** That takes a minute, and the time to read the shards' heads. Until then the directory has not heard, as with [an erasure behind a cut](erased-returns-after-abandon.md). It cannot be told sooner than the upgrade's end, since a keeper of 0.4.0 drops the mark.

**Closed in 0.5.0, at the restore.** No host can learn what only the lost cluster knew. But only a backup from before such an erasure can have its object, and so only one from before 0.5.0, whose erasures succeed only once the directory knows.
A backup now says whether the whole group ran 0.5.0 as it was taken. One that does not is refused in a class that has had a loss, unless the operator gives `--revive-erased`. The marks that the directory does have still count then.
That also covers 0.4.1's erasures behind a cut. Recording when each cluster had finished its first sweep would refuse fewer restores, but needs a new fact in the configuration for a case that one new backup ends.

**Cost.** One more sweep, as background work.

**Test.** `ErasedMintTest.andSeventySecondsAfterIt`, and `ReleasedDataTest.anOlderBackupIsRefusedWhere…`.
