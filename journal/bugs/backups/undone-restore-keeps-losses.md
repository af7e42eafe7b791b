# Undoing a restore kept its losses

**Found by** the tester of the backup's fixes, a model.

**How it showed.** Monday's backup had an id as `LOST`, and Tuesday's had it deleted. After restoring Monday's and then Tuesday's, it was still `LOST`.

**Cause.** The sweep kept every lost tombstone, as it could not tell a backup that says nothing of losses from one that had none. For the same reason,
another group's rules stayed in the configuration through every later restore.

**Fix.** The restore records that its backup tells losses, and which classes it takes whole. The sweep then deletes the losses that the backup does not have,
and the backup's rules replace those of the classes. That is sound only because [no kind of loss is left out](backup-misses-traceless-names.md) of a backup.

**Cost.** Two fields in the configuration while a restore runs, set only once every host has 0.3.1.

**Tests.** `LossesAcrossARestoreTest.undoingARestoreUndoesItsLosses`, which was expected to fail before, and `…OfEveryKind`. `aBackupThatCannotTellLossesLeavesThem` guards older backups.
