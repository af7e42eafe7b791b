# A lost name with no trace was new in another group

**Found by** the model that made [backups record losses](backup-records-no-losses.md).

**How it showed.** A name's directory entry and its record were both written off. Its own group said `LOST`. After a restore into another group it was
`NOT_FOUND`, and a claim created it empty with no word.

**Cause.** A backup named what was lost by its traces, and had a rule only for minted ids.

**Fix.** The same rule now describes names: the ranges of ids that a seat lost, and the slots and ranges of the directory that were lost after that seat joined.
Deleted names under it get lines. The new group keeps it, and passes it on in its own backups.

**First decided otherwise,** because it makes every new name in that range `LOST` in the new group too, [as in the old](../recovery/new-name-is-lost.md). But a restore promises
the backup's world exactly, and a refusal that `acceptLoss` ends is better than an empty inventory.

**Cost.** A restore into a new group does not shed those ranges; an export and import does. In such a class a backup asks every seat about each deleted or moved name in them.

**Tests.** `LossesAcrossARestoreTest.aNameThatLeftNoTraceIsLostInAnotherGroup`, which was expected to fail before, and `everyNameIsAnsweredInAnotherGroup…`.
