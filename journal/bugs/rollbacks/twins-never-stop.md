# A one-host cluster and its copy both served after an election next door

**Found by** a model tester, on real hosts. Both granted one object under one epoch, and each had 59 writes of 59 acknowledged.

**Cause.** In a fix for 0.4.1, only the leader's memory had the original's lock, and a refused process's milestones were not compared.

**Fix.** The lock is logged, and milestones are compared first. [`cloned-sole-voter`](cloned-sole-voter.md) has the mechanism and its cost.

**Test.** `SoleVoterCloneTest.theyDoNotBothServe…`.
