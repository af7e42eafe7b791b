# A stalled restore wiped a group that had reopened

**Found by** one of the backup, combinations and follow-up testers, all models.

**How it showed.** One run stalled after it had seen an unfinished restore. Another finished that, and game servers saved. The
first then closed the group and rewrote it, without `--overwrite`.

**Cause.** The host checked what a run meant to replace only if some restore was under way. And `finish` said done whenever none
was.

**Fix.** What is to be replaced must be under way. Each step also names the era that the run last saw, and every restore begins
one, so a run is refused once another has begun. That holds with `--overwrite` too. Classes are applied only to the version that
they were compared with.

**Not taken.** Naming the replaced restore by its version does not stop a stalled `--overwrite` that saw none.

**Cost.** A run that overlaps an abandonment or a giving up is refused, and run again. The commands' private calls have new
optional keys.

**Tests.** `RestoreTest.aRunThatStalledBeforeClosingLeavesAReopenedGroupAlone`.
