# A full host was demoted late, and then lost all of its primaries

**Found by** [a run on thirty real machines](../../verdicts-near-capacity.md#demotion), at whose end a voter led nothing. In a later one, two hosts shed thousands of calls a second for 40 to 50 s first.

**Cause.** The judge rests after any demotion, for 15 s a step among 16 hosts and 60 s among eight. A full host's score grew all that time, and the next change took all of its primaries.

**Fix.** Trouble that goes on for 7 s after the last change does not wait for the rest. The steps at most double, and each spends the score that earned it.

**Cost.** A host that should lead nothing needs three moves in place of two.

**Tests.** `NearlyFullClusterTest.aFullHostGivesUpNoMorePrimariesThanItMustThoughTheJudgeRestsBetweenSteps` and `aHostThatKeepsTurningClaimsAwayDoesNotWaitOutTheRestAfterAnothersDemotion`. The case itself was not run again on real hosts.
