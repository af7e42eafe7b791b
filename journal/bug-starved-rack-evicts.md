# A starved cluster that loses its leader's rack ends its sessions

**Open.** The docs admitted it, and the model that worked on the clients measured it: `StarvedHostsTest.aStarvedClusterStillReplacesASilentRackAndOnlyThat`
passes with its own seed, but failed 88 of 150 others at 26dc97f. With this release's fixes it failed 37 of 60.

**Cause**, from reading and not traced. Each hop waits for a host's next turn. The voters' grace, the election, the new leader's first commit and a renewal then add up to more than the 7.5 s that a lease has left.

No fix has been tried.

**Test.** `StarvedHostsTest.soItDoesWhateverTheTiming`, which is expected to fail.
