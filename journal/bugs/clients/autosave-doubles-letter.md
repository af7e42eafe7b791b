# An autosave between an unknown send and its repeat doubled the letter

**Found by** a model tester, on real hosts. The receiver had two swords, in two tries of two.

**Cause.** `Holding` forgot a settled write at any later save, even one of the same state.

**Fix.** Such a save leaves the settled write to be matched. [`repeat-sends-letter-twice`](../letters/repeat-sends-letter-twice.md) has the mechanism and its cost.

**Test.** The conformance suite's `settlesAnUnknownWriteWithItsLetterBeforeTheNext`.
