# A backup whose class named its standbys could not be restored into another group

**Found by** one of the backup and combinations testers, all models.

**How it showed.** The dry run passed, and the restore was `INVALID`.

**Cause.** The saved class was applied as it was, and the dry run did not try it.

**Fix.** Choices that name a cluster which the group has never had are left out, and reported. The dry run tries the classes.

**Cost.** None.

**Tests.** `RestoreTest.standbysThatTheGroupNeverHadAreLeftOut`.
