# With both of two clusters put back, saved names were `NOT_FOUND`

**Found by** a model tester, on real hosts. The runbook was followed in each cluster in turn. All eight names that had been saved since the snapshots were `NOT_FOUND`.

**Cause.** Each directory was made whole from the other's copy, which was as old.

**Fix.** After a put-back that only the operator knows of, another cluster's loss makes every entry count as possibly lost. [`gather-says-not-found`](../recovery/gather-says-not-found.md) has the mechanism and its cost.

**Test.** `PutBackUnnoticedTest`.
