# A large save never left while small ones kept the window full

**Found by** the tester of the clients' fixes, a model. A save of 70 KiB never ended behind a steady 4 MiB of small ones. It was never released.

**Cause.** The queue that [keeps bursts from holding up renewals](save-burst-ends-session.md) always sent smaller states first.

**Fix.** While both kinds wait, each gets half of the bytes.

**Cost.** A small save may wait behind one large one.

**Test.** `BurstTest.aLargeStateTakesItsTurnAmongSmallOnes`.
