# A restore never ended if a retired cluster of the backup still ran

**Found by** one of the backup and libraries testers, all models.

**How it showed.** It closed the group, repeated `UNAVAILABLE` for two minutes, and did so at every further run.

**Cause.** Objects entered through the hosts of the cluster that they were saved in, which were not active. A host that answered
was never passed over.

**Fix.** They enter through the heir. `Entrances` rests a host that says `UNAVAILABLE` for 5 s, and names it in the failure.
Imports and backups gain that too.

**Cost.** None.

**Tests.** `RestoreTest.theObjectsOfARetiredClusterThatStillRunsGoToItsHeir` and `EntrancesTest`.
