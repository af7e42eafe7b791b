# Quick reboots of two one-host clusters stop the third

**Open. Found by** a model tester, twice on real hosts. Both were back in 3 s, and the third then refused its own objects for 8 s. 0.4.0 refuses none.

**Cause.** Since [a fix for 0.4.1](bug-copy-gives-standing.md), a sole voter that has moved gives no standing until it has outwaited a twin. That takes 22 s, and standing lasts 20.

**No fix was built.** The old bug, two owners, was worse.

**Test.** `SoleVoterCloneTest.quickRebootsOfTwoStopNoThird`, which is expected to fail.
