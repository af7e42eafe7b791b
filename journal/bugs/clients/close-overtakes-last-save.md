# Closing an object returned ahead of its last save

**Found by** the clients tester, a model. After `writeAndReleaseAsync`, leaving a try-with-resources closed the client too soon, and 12 saves of 150 were dropped.

**Cause.** A release succeeded at once if the object was being let go, which is so from the start of a parting call.

**Fix.** A release always takes its turn behind the calls before it. A second `Tenure.close` waits for the first.

**Cost.** Closing a lost object waits for a write that is under way.

**Tests.** `LettingGoTest.aReleaseEndsOnlyAfterTheLastSaveBeforeIt`.
