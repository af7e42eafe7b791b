# After a give-up, an import replaced objects that were never lost

**Found by** the testers of configuration, backup and combinations, all models.

**How it showed.** In a group of one, a quarter of the intact objects went back to the export's state: those whose directory
shard had been given up.

**Cause.** An import's batched ballots did not ask the seats about lost entries. Their guard looked for a loss at the slot's
present keeper, a new seat, which has none.

**Fix.** They leave every name whose entry may be lost to `Directory.resolve`, by the one test that it uses. A keeper also
refuses a vote that does not name [the latest write-off](../recovery/K5-give-up-in-both.md), so no other path can go round it.

**Cost.** Such names are imported one at a time.

**Test.** `GoneKeepersTest.anImportLeavesAnObjectAloneWhoseOnlyEntryWasLost`.
