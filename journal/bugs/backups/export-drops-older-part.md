# An export could lack an atomic write that 0.4.0 had acknowledged

**Found by** a model tester, from reading. In the simulator, a listing gave the version before a part that had outlasted the upgrade.

**Cause.** A listing [leaves out a prepared part](busy-trader-fails-export.md) once the group runs 0.4.1. But 0.4.0 may have acknowledged that part's write.

**Fix.** A part says whether the group ran 0.4.1 when it was prepared, which takes two bytes. With any other, the object is refused until the part is settled.

**Test.** `AtomicWriteTest.butNotBeforeAPart…`.
