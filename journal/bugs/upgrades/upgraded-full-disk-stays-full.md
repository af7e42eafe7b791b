# A quota that 0.3.0 overran stays full after everything is deleted

**Open.** Found by the tester of the storage fixes, a model, three times of three with a quota of 4 MiB. The log compacted to 2 MiB, and saves were still refused after 135 s.

**Cause.** A deleted name keeps a record with no body, and the reserve has room for a second head of each. Segments of 4 KiB count all of that twice. Release 0.3.1 would have refused so many names.

**What was tried.** The reserve left out records with no body, and on a full disk their grants were written whole, so that they could not grow.

| Left out of | Then |
|---|---|
| The reserve, and the room held under a `freedisk` bound | Two cases of `ShrinkingDiskTest` passed their bound |
| The reserve alone | `objects.FullDiskTest` filled a 3 MiB disk with names, and its deletes then stalled |

So that room is not idle. The likely reason is that a compaction must free more than its checkpoint, and among small records it needs more than two checkpoints of room to move enough.
A refusal of saves is better than a disk on which nothing can be deleted, so the change was taken back. The way out is a larger quota.

**A second attempt** made a small disk's segments 32 KiB, so that a file wastes an eighth of its frames' size and not a half. The test still failed: the names take 34% of the quota, their second heads as much again,
and three checkpoints 18%. It also left `StoreModelTest` too few of the events that it demands, so it was taken back.
Not tried: a row that lets go of its empty body at a grant. Release 0.3.0 would copy such a row as a bare head after a rollback, so the store would have to know the cluster's release.

**Test.** `store.FullDiskTest.recordsWithNoBodyLeaveRoomInAQuotaThatTheyHalfFill` is expected to fail.
