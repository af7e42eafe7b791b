# A claim that waited across its class's protection was told that it needed no standing

**Found by** the tester of the leases' fixes, a model, as a hole in [the fix for held objects](../clients/java-owner-after-protect.md). The grant was wrong in all four runs. The tester could not turn that into two owners, as the heir answered `STRANDED`; the commit that fixes it overstates this.

**Cause.** Whether a grant needs standing was decided when the claim came. The object is free for a moment, so its record may go to the standbys while the grant still says no.

**Fix.** It is decided when the grant is made. It costs nothing.

**Test.** `ProtectedWhileHeldTest.aClaimThatWaitedAcrossTheChangeIsToldThatItNeedsStanding`.
