# `isOwned` turned false, and then true again

**Found by** a model, by reading the Java client.

**Cause.** A renewal looked at the clock, told the revocations' listeners, and only then extended the lease. If the lease ended in between, another thread saw it lapse and return. So could a thread that
read the lease's end, paused past a renewal, and then read the clock. No second owner came of it, but the docs say that false is for good.

**Fix.** An extension checks the clock and stores the new end under one lock, and a reader takes that lock before it says no. A yes takes none.

**Beside it.** `Link` took any answer that was no failure for a success, so an empty one acknowledged a write. No host sends one. An answer must now be of its call's kind, and a write's of its version,
or the connection is closed and the call repeated, as in the C++ client.

**Tests.** `LeaseTest.whatLapsesWhileARenewalIsTakenInStaysLapsed` and `UnfitAnswersTest`.
