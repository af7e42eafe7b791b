# An erasure timed out while a host went through its log

**Found by** a model tester. An erasure of one object timed out twice on a busy machine.

**Cause.** By reading, and then in the simulator. A purge ran as ordinary compaction, which beside clients that feel it has 4% of the thread, in steps of 16 KiB that are each charged 0.4 ms. That is 1.6 MB a second, for the whole log.

**Fix.** It is a class of its own, with the eighth of [work that has to end](../../handover-race.md), and steps that fit that share.

**Cost.** Players may feel an erasure as they do a handover.

**Test.** `PurgePaceTest`.
