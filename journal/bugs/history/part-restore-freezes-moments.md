# After a partial restore, moments lacked the later saves of unlisted traders

**Found by** a model tester, on real hosts: 22 of 48 players, until the next base.

**Cause.** The restore replaced one object of an atomic write, and the next base had the decision without that part. The decider's next step then waited for a step that the part never made.

**Fix.** A decision that is in the base waits for no part that the base lacks.

**Test.** `SoundnessTest.aDecisionInABaseWaitsForNoPart…`.
