# After a power cut, clusters of one host wait 22 s

**Open. Found by** a review: two tests of `PlacesTest` had been given that much longer.

**How it shows.** Every host of a group of one-host clusters loses power. With three or four keepers, the directory still refuses 10 s after they are back, where that of 0.4.0 answers. That was in the simulator.

**Cause.** A sole voter that has rebooted cannot tell that it is no copy, so it [outwaits its last run](bug-copy-gives-standing.md). That also [stops a third cluster](bug-reboots-stop-third-cluster.md).

**No fix was built.** The old bug, two owners, was worse.

**Tests.** `PlacesTest.norIsItTenSecondsAfterAPowerCutOfThreeKeepers` and `aGroupOfFourKeepersIsReminded…`, which are expected to fail. The cases with two keepers pass with no wait.
