# After a restore, existing objects were `NOT_FOUND` while their cluster was out of reach

**Found by** one of the backup, combinations and follow-up testers, all models.

**How it showed.** A host had found minted objects by a survey. A restore put them back at their first home, which went dark, and
the host said that they did not exist.

**Cause.** It remembered the way round for good, and that way ended at a record which the restore had swept.

**Fix.** Findings are kept by era, and no search concludes anything in another era than its own: see
[late-move-after-restore](late-move-after-restore.md).

**Cost.** One more survey.

**Tests.** `AcrossARestoreTest.aWayRoundThatWasFoundBeforeIsNotBelieved`.
