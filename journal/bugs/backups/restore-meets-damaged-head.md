# A head that was found damaged only after a restore had closed the group kept it closed

Found by the model that fixed [the same for states](restore-meets-damaged-record.md).

**Cause.** A restore can neither replace such a record, which may have been a pointer, nor sweep past it. Nothing could remove it.

**Fix.** The refusal names [`config give-up`](../storage/damaged-head-blocks-handover.md), which works while the group is closed. Once its handover has finished, the restore is run again, and brings the object back.

**Checks changed.** The test wanted the first restore to succeed. It now wants that one to name the way out, and the second to restore the object.

**Cost.** A give-up, and a second run of the restore.

**Test.** `AcrossARestoreTest.aHeadThatIsDamagedOnceTheGroupIsClosedDoesNotKeepItSo`.
