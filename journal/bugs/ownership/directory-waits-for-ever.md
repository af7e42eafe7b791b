# No name could be created after one of two directory keepers died

**Found by** the testers of moves, configuration and combinations, all models.

**How it showed.** A group of two added a third cluster, and one of the two died before the directory was shipped. Every new
name was `UNAVAILABLE`, even after the dead cluster was retired and abandoned.

**Cause.** Ballots and the end of the handover needed a majority of the old list, which is both, and abandoning passed over the
directory.

**Fix.** Every quorum of a list of two was both, so either has every vote. Once the list is superseded, one member speaks for it
and finishes it; ballots still meet in the later list. A fast ballot still needs both, or its votes could be missed. Larger
lists that lose their quorum for good are written off: see [directory write-offs](../recovery/K5-give-up-in-both.md).

Decisions that cannot go to the newcomers go to a majority of the current list, not of the next one, which may have members that
are gone.

**Tried, or not taken.** Two of four also meet every majority, but their fast votes can tie. Such a list is written off.

**Cost.** None of its own.

**Test.** `GoneKeepersTest.eitherOfTwoKeepersHandsTheirSlotOver`, `aSlotThatLostItsOnlyKeeperToAnAbandonmentIsWrittenOff`.
