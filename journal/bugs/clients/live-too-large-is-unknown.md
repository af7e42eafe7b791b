# A `Live` save that could never succeed was `UNKNOWN` for ever

**Found by** a model tester, on real hosts. After a letter, a state grew past 4 MiB. The manual's loop of repeats made over 2,000 calls in 5 s.

**Cause.** A fix for 0.4.1 turned every refusal into `UNKNOWN` while some change was saved untold.

**Fix.** An owner hears lasting verdicts as they are. [`live-save-refused-but-saved`](live-save-refused-but-saved.md) has the mechanism and its cost.

**Test.** `LiveTest.aStateThatCanNeverBeSavedIsRefusedEvenAfterALetter`.
