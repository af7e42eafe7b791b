# A cluster that was put back to an older release took the group with it

**Found by** a model tester, on real hosts.

**How it showed.** After an upgrade, one cluster's machines were put back to snapshots of 0.4.1, programs and all, by the runbook. Every command exited 0. The other clusters' leases fell to the older level, and a closed class granted at the old cluster. Objects of other clusters that visited it were never offered as due again, even once it was upgraded: 4 of 4, in three runs.

**Cause.** A cluster's floor is in its own log, and the group's release is the least of the floors on the clusters' cards. "A card's release never falls" was assumed, and a put-back breaks it.

**Fix.** `Cards` makes it true. When a later card has a lower release, whoever receives it notes the earlier one on it (`reached`), and gossip carries that on. The group's release goes by the higher figure. A cluster whose card is below its own mark is refused as one from before 0.4.1 is: to both sides it is a partition, until its floor has risen again. `status` and every change say so, and name the way out.

A mark in the configuration would be set only at the next change, and a group can run for days after an upgrade without one.

**Cost.** A cluster that is put back to older *data*, with today's programs, is left out until every host on that roster has started or been declared lost, which its `--put-back` sees to. Witnesses still answer it. At first they did not, and that command asked for the era though every other cluster was up.

**Test.** `ReleasesTest.aClusterThatIsPutBackToAnOlderRelease…`.
