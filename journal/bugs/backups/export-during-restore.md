# During a restore, an export was short and a look-up said `NOT_FOUND`

**Found by** the tester of the operator's tools, a model, twice of two on real hosts.

**How it showed.** A host was down for a few seconds, so a restore [made room](restore-fills-disks-stays-closed.md). An export then exited 0 with 4,072 of 6,000 objects, all of which existed before and after.

**Cause.** Claims, imports and backups are refused while the group is closed. Listings and look-ups were not, and the states that are dropped for room leave plain tombstones.

**Fix.** Both are refused until the restore ends, unless it has closed the group only to see whether it is empty. Each primary refuses its own pages, and a look-up that finds no object first catches up with those that it asked.
So a host that has not heard of the restore gives no such answer either.

**Cost.** `export`, `object`, `status --objects` and `restore --dry-run` fail while a restore is unfinished.

**Test.** `RestoreLimitsTest.whileOneIsUnfinishedNoListingOrLookUpIsAnswered`, which failed before.
