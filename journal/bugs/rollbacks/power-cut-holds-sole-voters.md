# After a power cut, clusters of one host wait 22 s

**Found by** a review: two tests of `PlacesTest` had been given that much longer.

**How it shows.** Every host of a group of one-host clusters loses power. With three or four keepers, the directory still refuses 10 s after they are back, where that of 0.4.0 answers. That was in the simulator.

**Cause.** A sole voter that has rebooted cannot tell that it is no copy, so it [outwaits its last run](copy-gives-standing.md). That also [stops a third cluster](reboots-stop-third-cluster.md).

**No fix was built.** The old bug, two owners, was worse.

**Tests.** `PlacesTest.norIsItTenSecondsAfterAPowerCutOfThreeKeepers` and `aGroupOfFourKeepersIsReminded…`, which are expected to fail. The cases with two keepers pass with no wait.

## In 0.5.0

The 22 s went with `SoleVoters`: see [one rule for cold starts](../../cold-starts.md). On real hosts a one-host cluster serves 3.3 s after its reboot.
If all the clusters reboot, as in these tests, they now wait for one command instead. With that given at once, both tests pass in their 10 s, and have become cases of the tests beside them.
