# A restore's dry run and an import overlooked due times

**Found by** a model tester, on real hosts of 0.5.0.

**How it showed.** An escrow's due time was moved or cleared after a backup, and its state stayed. The dry run called it unchanged, and the restore then gave it the old time. An import said that it was there already, though it would never fall due.

**Cause.** Three comparisons each listed the fields that they knew.

**Fix.** All go by [one table](../../roles-of-fields.md), in both directions. A host of 0.5.0 still compares its own objects in the old way for an import.

**Cost.** None for an object with no envelope.

**Tests.** `ImportedAgainTest`, `RestorePlanTest.aDryRunCountsAnObjectWithAnotherDueTimeAsChanged` and `FieldsTest`.
