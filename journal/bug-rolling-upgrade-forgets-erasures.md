# 0.4.0's erasures were lost with their cluster for an hour after the upgrade

**Found by** a model tester, once on real hosts. A cluster was lost 70 s after a rolling upgrade, and abandoned. The group's own backup then revived both erased players.

**Cause.** A sweep tells the directory of erasures only once the whole group runs 0.4.1. A shard's first sweep comes before that, and the next was hourly.

**Fix.** The `Housekeeper` sweeps every shard again when the group's release reaches 0.4.1.

**What is left.** That takes a minute, and the time to read the shards' heads. Until then the directory has not heard, as with [an erasure behind a cut](bug-erased-returns-after-abandon.md). It cannot be told sooner than the upgrade's end, since a keeper of 0.4.0 drops the mark.

**Cost.** One more sweep, as background work.

**Test.** `ErasedMintTest.andSeventySecondsAfterIt`.
