# An erasure hid a minted object's deletion

**Found by** a model tester. A consumer that was away got no line, and kept the erased state.

**Cause.** A minted id that is gone gets no `erase` row, and the erasure hid all its others.

**Fix.** Its deletion stays. That row has no state, but names the game server that made it.

**Test.** `SoundnessTest.theDeletionOfAMintedObjectOutlastsItsLaterErasure`.
