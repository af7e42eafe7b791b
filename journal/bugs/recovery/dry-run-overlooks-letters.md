# A dry run overlooked letters

**Found by** a model tester. It called objects unchanged whose inboxes the restore emptied.

**Cause.** Only states were compared.

**Fix.** The checksum also covers the inbox and the outbox.

**Test.** `SavedTransfersTest.aDryRunCountsAnObjectWithOtherLettersAsChanged`.
