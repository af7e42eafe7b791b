# When five voters become three, a dead game server gets a new lease

**Open.** Found by the second tester of [the voters' clocks](bug-starved-rack-evicts.md), a model. Five hosts lost a rack of two, and dead servers' objects were free after up to 22 s, where 0.3.0 took 11.

**Cause.** `Electorate.follow` begins every clock again when a majority of the new voters could miss a majority of the old, as one of those may have renewed.

No fix has been tried. Keeping the clocks, and for one lease demanding the word of all three, should do. The change that brought it stays: this only delays, and the old bugs evicted owners and delayed without bound.

**Test.** `SessionsTest.norDoesLosingTwoOfFive`, expected to fail.
