# An acknowledged atomic write could be undone in objects that survived

**Found by** a review of 0.4.0's manual against promise 5, and then shown in the simulator.

**How it showed.** The first object was lost before the others had applied the write. They dropped their parts, and came back older with no error.

**Cause.** The write was answered at the first object's commit, which was then the only record of the decision.

**Fix.** The write and its repeats are answered once every other object has applied its part. Any failure after the decision is `UNKNOWN`. The answer does not wait for the first object to drop its list.
Making the survivors `LOST` would have been honest too, but destroys more.

**Cost.** A write of two waits for three commits in a row, where it waited for two. One of three or more waits for five. In a protected class each includes a standby's round trip.
A first object whose primary still runs 0.4.0 answers as before.

**Test.** `AtomicWriteTest.neitherAWriteNorItsRepeatIsAcknowledgedUntilEveryObjectHasAppliedIt`. Four tests there had relied on an acknowledgement while a part was held back. They now demand `UNKNOWN`, and keep their other assertions.
