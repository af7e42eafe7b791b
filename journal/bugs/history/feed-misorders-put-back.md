# After disks were put back, the feed gave an undone save last

**Found by** a model tester, on real hosts.

**How it showed.** A cluster was put back and kept its older states. Its players then saved in another. `history tail` gave the save that had been undone after that later one.

**Cause.** A change waited only until the one before it had been read, and the undone saves came after that one. Only an object that was [begun anew](feed-misorders-anew.md) waited for every cluster.

**Fix.** So does any change whose generation is of an era that a cluster's files have yet to reach.

**Cost.** After a loss, such changes wait for the slowest cluster's next batch, 30 s at most.

**Test.** `SoundnessTest.soDoesASaveThatGoesOnFromAnOlderState`.
