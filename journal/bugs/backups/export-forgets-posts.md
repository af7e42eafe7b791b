# After an import, a deleted name's next object took its old posts again

**Found by** a review. On real hosts, 80 of 80 names took a post twice.

**Cause.** Only a tombstone knows which posts its name has taken. An export left tombstones out, and an import of a backup's file ignored the backup's list of them.

**Fix.** An export writes them to `FILE.deleted`, also those that are being handed over. An import first loads that, or the backup's list, as tombstones of unused names. A later import may still create such a name, and the object keeps the fence.

| Not taken | Why |
|---|---|
| Lines in the export itself | Its readers take every line for an object |
| A flag on the import's route | A host of 0.4.0 would ignore it, and create empty objects |

**Cost.** A second file to keep, and a record for each such name. Until every host runs 0.4.1, such an import needs `--force`. An export still says nothing of `LOST` names.

**Tests.** `SavedTransfersTest.aDeletedNameRefuses…` and `aDeletedNameThatWasImported…`.
