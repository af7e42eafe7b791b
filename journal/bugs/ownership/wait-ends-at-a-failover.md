# `config retire --wait` exited 0 in the middle of a handover

**Found by** one of the operator, moves and configuration testers, all models. The retired cluster lost its leader for a moment. The command called its objects stranded and succeeded, so a script would have switched it off.

**Cause.** One look at `status` ended the wait, and a cluster looks dark during an election.

**Fix.** `Ending` takes a list for stranded only if it was so before the change, or has been for 10 s on end. If the change leaves records at a retired cluster without `--strand`, the command exits 1.

**Cost.** With `--strand` the wait lasts at least 10 s, which is less than settling takes.

**Test.** `WatchTest.anElectionDoesNotEndTheWait`, `itFailsIfTheChangeHasLeftRecordsAtARetiredCluster`.
