# After the clocks are set back, the feed gives a moving object's changes out of order

**Open. Found by** a model tester, whose record of requests had hosts restart with other wrong clocks. 0.4.0 has it too.

**How it shows.** Two clusters' wall clocks stepped back 10 s, and Ann was saved in each in turn. `history tail --once` gave versions 1 to 7, 9, 11 … 19, 8, 10 … 20, and told of no gap. A consumer that follows `order` drops the even ones for good. The hosts' data and the archive's files are sound.

**Cause.** After a move, `Tail` holds a change back until the previous cluster has been read past the time of the change before it. A file's `throughMs` never falls, but stamps are the bare wall clock. After a step back they lie below a time that has been read past, so nothing waits.

**Tests,** both expected to fail: `SoundnessTest.changesStayInOrderAfterTheClocksAreSetBack` and `evenIfTheEarlierOneHasYetToBeStored`.
