# An abandoned keeper held the directory up for good

**Found by** the testers of moves, configuration and combinations, all models.

**How it showed.** After the abandonment of one of a slot's two earlier keepers, 32 lists stayed unfinished and new names were
refused.

**Cause.** As in [directory-waits-for-ever](../ownership/directory-waits-for-ever.md).

**Fix.** The same. The surviving keeper finishes the list before anything is retired, so the script reaches the state only by
keeping half of the newcomer's hosts down until the abandonment. Stopping one of its three hosts was not enough: two replicas commit a vote.

**Cost.** None of its own.

**Test.** `GoneKeepersTest.eitherOfTwoKeepersHandsTheirSlotOver`.

The audit's part `keeper` reaches the state on real hosts in that way. Its `survive: cluster` class is kept on the newcomer's large rack, since an
abandonment waits for a handover that can still finish. The hosts that were down start after the abandonment, so the part cannot show that the lists would finish without them.
