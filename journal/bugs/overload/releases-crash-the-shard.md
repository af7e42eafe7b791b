# Releases while a backup stalled ended each member of the shard in turn

Found by the core, storage and stress testers, all models, who each met it in their own way.

**How it showed.** Eighty objects of 4 MiB in one shard were released while a backup stood still for 4 s. The primary ran out
of heap, and then each successor, for as long as they were restarted. With five hosts, the new term has a substitute that lacks every state.

The cause, the fix and its cost are those of [the burst of releases](release-burst-failover-oom.md). This is the case that needs a member to append its starting
tail as it comes, since no heap need hold what a substitute is sent.

**Test.** `LargeTailTest.aSubstituteTakesTheReleasesOfManyLargeObjects`.
