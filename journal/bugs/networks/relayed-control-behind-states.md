# What went through a third host always queued behind states

**Found by** a tester, a model, as a lead from reading.

**Cause.** A packet's lane went by its type, and a `RelayedPacket` was data whatever it held. So a request for standing that had to go round a broken route could wait behind megabytes, on both hops.

**Fix.** Its lane is that of the packet inside.

**Cost.** None.

**Test.** `LanesTest.aControlCallThroughAThirdHostDoesNotWaitBehindStates`.
