# 0.4.0's erasures are lost with their cluster for an hour after the upgrade

**Open. Found by** a model tester, once on real hosts. A cluster was lost 70 s after a rolling upgrade, and abandoned. The group's own backup then revived both erased players.

**Cause.** A sweep tells the directory of erasures only once the whole group runs 0.4.1. A shard's first sweep comes before that, and the next is hourly.

**No fix was built.** `Housekeeper` could sweep when the group's release rises.

**Test.** `ErasedMintTest.andFiveMinutesAfterIt`, which is expected to fail.
