# Saving many `Live`s took every thread that the process could have

**Found by** a model tester, on real hosts. 20,000 saves made 999 threads, where 0.4.0 made 11.

**Cause.** A fix for 0.4.1 added a worker for each step.

**Fix.** `Steps` has 16, and adds more only while its queue stands still. [`live-waits-for-common-pool`](live-waits-for-common-pool.md) has the mechanism and its cost.

**Test.** `StepsTest`.
