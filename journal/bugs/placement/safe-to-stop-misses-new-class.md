# A host that lacked a new class called the holder of its only copies safe

**Found by** one of the operator, moves and configuration testers, all models. The asked host had a slow disk, and overlooked the class for four seconds.

**Cause.** As for [a blank host](new-host-says-drained.md), but with an earlier version in place of none.

**Fix.** The same.

**Cost.** None.

**Test.** `SafeToStopTest.aHostThatLacksANewClassDoesNotOverlookIt`.
