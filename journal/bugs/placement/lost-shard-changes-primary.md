# A claim on a lost shard was told that it "is changing its primary"

**Found by** the tester of the rebuild's fixes, a model.

**Cause.** A shard whose gaps no disk can fill is lost, but still has a primary. That host passed the call on to itself, and gave the reason for a failover.

**Fix.** A primary that does not serve gives the reason that `status` does.

**Cost.** None.

**Test.** `SplitOverARackTest.withoutItsRackMate…`.
