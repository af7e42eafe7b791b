# A late copy outranked a restored object's at its standbys

**Found by** one of the backup, combinations and follow-up testers, all models.

**How it showed.** A paused primary's copy arrived after the id had been forgotten and restored. The heir of the dark cluster
later granted that old state.

**Cause.** Copies were ordered by a sequence number, which begins again when a record is made anew.

**Fix.** `Standby.COPY_ORDER`: generation first, which a restore raises above all earlier ones. Standbys, heirs and the mending of
damaged states all use it.

**Cost.** None.

**Tests.** `AcrossARestoreTest.aLateCopyDoesNotOutrankTheRestoredOnes`, and the seeds.
