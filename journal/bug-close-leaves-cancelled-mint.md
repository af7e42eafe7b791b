# A close leaves the cancelled mints of an ended session

**Open. Found by** a model tester. After 12 s with no answers the network was back, and the game closed. Java and Python left ten objects of ten, as 0.4.0 does. The native client left none.

**Cause,** by reading. Java's close waits only for the present session's mints. Python's opens no session once it has begun.

**No fix was built.** Both could count the objects that are still to be deleted, as the native client does.

**Test.** `RepeatTest.aCloseWaitsForThat`, which is expected to fail.
