# An object that was `LOST` through an atomic write took letters and posts

**Found by** a model tester's reading of 0.4.0, and then shown in the simulator.

**How it showed.** Claims and looks said `LOST`, while a post was acknowledged and a letter did not return.

**Cause.** Such an object still has its record, with a part that is in doubt. Only the steps that show a state looked at that.

**Fix.** It has no room for a new booking or post, and says `LOST`. A letter that was booked before is still taken, and a post that it had is still a repeat. It costs nothing.

**Test.** `AtomicWriteTest.ifTheDeciderIsLostAPartIsUndoneUnlessAnotherMayHaveTakenEffect`.
