# Adding a retired cluster again cut its owners' minute short

**Found by** the tester of the retirement's fixes, a model. It came with the [renewed minute](../ownership/parting-wait-too-long.md), and was never released.

**How it showed.** A live cluster was retired, and added again 4 s later. The standing of its `survive: cluster` owners ended at 23 s instead of 60, and a last save was refused.

**Cause.** A host kept one standing, its latest seat's. The end of the old seat's standing bounds the minute, so once the new seat had replaced it the leader asked for no more renewals.

**Fix.** What owners go by is kept for each seat (`SeatLeases`): the standing, the renewals that the leader has won, and those that a host has been given. So a second retirement within the minute displaces nothing either.
With each renewal the leader also says when that seat's own standing ended, so a host that has restarted can go on renewing once it leads.

No lease is longer than before. The heir outwaits the same bound and the same renewals, whether or not the cluster has joined again. Granting still goes by the latest seat alone.

**Cost.** A host keeps a few words for each seat that its cluster has had since the process started.

**Tests.** `MinuteToSaveTest.andTheClustersBeingAddedAgain`, `orItIsRetiredOnceMore` and `evenIfEachOfItsHostsThenRestarts`, which then [passed by luck](../hosts/retired-restarts-evict.md). All three failed before. Each also cuts the owner off, and checks that it has stopped by the next grant.
