# A rack that had only just come back lacked a shard when the other two were destroyed

**Open, and not traced.** Found by a sweep of the simulator: seed 605929, one of about 8,000.

**How it shows.** One host of a rack is cut off for 42 s, and the other is stopped. Under 5 s after both are back, the rack is cut off again. A minute later the other two racks are destroyed, and the cluster is rebuilt.
One shard is `LOST`, where the run demands full service. The loss is told, and no answer was wrong.

**A guess.** The rack's copy was still being filled when it left, so that it never had every write. Then the run demands too much. Its disks were not looked at, so that is not shown, and the check is unchanged.

**Cost.** None, as no fix was tried.

**Test.** `SeededRunTest.aRackThatHasJustComeBackHasEveryShard` is expected to fail. It replays the seed, so a change of timing can make it pass with the cause still there.
