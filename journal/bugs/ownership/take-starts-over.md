# A take could start over, and last 24 s

**Found by** the core tester, a model. It happened if any claim had met the owner 107 to 120 s before.

**Cause.** A dispute was forgotten two minutes after it began, even with a revocation under way.

**Fix.** It is forgotten two minutes after its last use. A revocation that has been outwaited is noted even if its dispute is gone.

**Cost.** None.

**Tests.** `TakeTest.aTakeIsNotBegunAgainForAClaimOfTwoMinutesAgo`.
