# After a give-up, an import gave surviving objects two owners

**Found by** the testers of configuration, backup and combinations, all models.

**How it showed.** The import made second records of survivors. A cluster that joined later found the first, and both owners
saved.

**Cause.** As in [import-after-give-up](import-after-give-up.md), which another tester found apart.

**Fix.** The same. Second records that 0.3.0 has already made are not detected.

**Cost.** None of its own.

**Test.** `GoneKeepersTest.anImportLeavesAnObjectAloneWhoseOnlyEntryWasLost`.
