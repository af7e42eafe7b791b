# A standby that missed a write kept the older copy for good

Found by a tester, a model, from reading the code, and then shown in the simulator.

**How it showed.** A `survive: cluster` object was saved while one of its standbys was dark. After the standby was back, it still had the older state. No answer was wrong, as an heir reads
both standbys. But the object was in two clusters, where three are promised, and a damaged state had one source fewer.

**Cause.** A change waits for the first standby, and nothing looked at the second's answer.

**Fix.** When that copy fails, the `Recopier` sets `missed` in the record's head. Once no standby is dark it sends the change again as it is, outside the key's lock, and clears the note.
A new primary's first sweep finds the notes.

**Not taken.** Setting the note with every change, and clearing it when both have answered, leaves no window. It costs every protected write a third commit.

**Cost.** While a standby is dark, one more small commit for each protected write.

**What was left.** A primary that stopped between a change and the failure of its second copy [left no note](standby-stays-stale.md), so that way was taken after all.

**Test.** `MissedCopyTest`.
