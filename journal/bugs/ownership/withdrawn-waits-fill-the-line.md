# Waits that were over still filled the line

**Found by** the clients tester, a model, on real hosts and with no fault. Behind one live `wait` stood 255 that had been withdrawn, and a `take` was `OVERLOADED` until their time ran out.

**Cause.** Only the first in a line tries again, so only it noticed that it was withdrawn, or that its session had ended.

**Fix.** Each time a line looks at its object, which is five times a second, it drops every claim that is over. A withdrawn `fail` claim no longer waits for its turn either.

**Cost.** Two look-ups in memory for each waiter at each poll.

**Test.** `RemoteClaimsTest.waitsThatAreOverLeaveRoomInTheLine`, which failed before, both for withdrawals and for a closed session.
