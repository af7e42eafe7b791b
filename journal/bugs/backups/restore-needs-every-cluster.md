# A backup with losses needed every cluster to place every class

**Found by** a review, and shown in the simulator. The restore was refused, with the group open.

**Cause.** A lost name's tombstone goes to its first home, which the restore did not know until it had closed the group.

**Fix.** The command asks the directory beforehand, and adds those clusters to the ones that must be able to save.

**Cost.** One more look in the directory for each absent id, while the group is open.

**Test.** `UnopenedShardTest.norIfTheBackupHasLosses`.
