# A cancelled mint's object stayed if a host was down after the outage

**Found by** a model tester, in [a fix for 0.4.1](../clients/cancelled-mint-outlives-session.md). With one host of three down for 20 s of the next session, ten objects of ten stayed, in every client.

**Cause.** The claim that precedes the delete ended `RULES_UNMET`, which was not among the answers after which it is repeated.

**Fix.** It is. That costs a claim a second for each such object while the rules are unmet.

**Test.** `RepeatTest.andWhileItsClassCannotBeSaved`, for Java alone.
