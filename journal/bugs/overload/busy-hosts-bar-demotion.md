# A host that refused logins was never demoted, as its neighbours were busy

**Found by** a model that traced `audit/run repair`.

**How it showed.** One host shed every call that was shed for a queue, and kept all its primaries.

**Cause.** A host said that it was overloaded if its loop was often over 80% busy. A loop with time to spare fills it with smaller batches, so a third of the hosts said so, and that bars demotions.

**Fix.** A host is overloaded if it has refused a call for its own queue in the last 2 s, be it a claim or a save, and only that earns a demotion. One that imports or backs up still tells the judge that it can take on no more.

**Cost.** A cluster that is busy and refuses nothing gives hasty verdicts within its budget, as a calm one does. That gives up a promise of 0.5.0, that spells on busy threads move nothing. A host is not demoted until it is slow or refuses. Hosts of 0.5.0 go by the old meaning.

**Tests.** `StrainedClusterTest.aHostThatTurnsClaimsAwayIsDemotedThoughEveryThreadIsBusy` and `neitherOneRefusalNorAnImportAtOneHostDemotesIt`, and `WorkSchedulerTest.aHostThatRefusesOnlySavesIsOverloadedAndAPurgeKeepsItsLeastShare`. A model tester had noticed that the first fix counted only claims.
