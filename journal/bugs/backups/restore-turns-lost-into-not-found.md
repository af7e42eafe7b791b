# A restore turned a lost escrow into `NOT_FOUND`, and a trade then duplicated an item

**Found by** the tester of the operator's tools, a model. An agreed escrow had been lost with an abandoned cluster. After a backup and its whole restore it was
`NOT_FOUND`, so the seller's `settle` gave her back a sword that the buyer had collected.

**Cause.** A backup has only what exists. A restore removes every record of a minted id that its backup lacks, and those included the pointer and the tombstone that said `LOST`.

**Fix.** Before it removes a pointer or such a tombstone, the sweep asks every seat. If the latest record is a loss, or points to a seat that may have lost it, all of them stay. Names were treated so already.

**Left over.** The backup [recorded no losses](backup-records-no-losses.md), and this fix [turned some deleted ids into lost ones](restore-turns-deleted-into-lost.md).

**Cost.** In a group that has had a loss, a survey for each minted id that has moved and is not in the backup.

**Tests.** `LossesAcrossARestoreTest`.
