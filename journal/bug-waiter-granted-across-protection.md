# A claim that waited across its class's protection overlapped the next owner

**Found by** the tester of the leases' fixes, a model, as a hole in [the fix for held objects](bug-java-owner-after-protect.md). With a long lease, the waiter still owned the object when an heir granted it.

**Cause.** Whether a grant needs standing was decided when the claim came. The object was free for a moment, so its record went to the standbys, and the grant still said no.

**Fix.** It is decided when the grant is made. It costs nothing.

**Test.** `ProtectedWhileHeldTest.aClaimThatWaitedAcrossTheChangeIsToldThatItNeedsStanding`.
