# An import said "there already" of objects that lacked their lines' letters

**Found by** a model tester, on real hosts. A class was copied early and again at the switch. Ten of ten players who had got a post in between lacked it, and the import exited 0.

**Cause.** Only states were compared, since hosts change envelopes as soon as they are imported.

**Fix.** The object must have the line's letters unless it has been written since, and the keys of its posts unless it has forgotten those of that time. Otherwise it is reported as different.

**Test.** `SavedTransfersTest.anObjectThatLacksItsLinesLetter…`.
