# A leader that had just restarted told owners that their standing was over

**Found by** the core tester, a model. At each restart of a two-host cluster's voter, all 40 HTTP sessions were told to close. It was never released.

**Cause.** [A new process asks its neighbours](restart-while-cut-off.md) for how long the standing has been over, and got 0 while it lasted. So it renewed, with no standing left.

**Fix.** The answer is the true end, which may lie ahead. It serves owners' leases only. To grant, a host still needs standing that came with a check of its configuration.

**Tried,** on paper. Refusing renewals until the leader has won standing would end every session if it restarts just after a cut.

**Cost.** None.

**Test.** `OneHostsFaultTest.oneThatRestartsJustAfterTheCutKnowsHowMuchStandingItsOwnersHaveLeft`, which failed before.
