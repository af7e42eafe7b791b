# A second rebuild believes a disk that the first declared lost

**Open.** Found by the tester of the rebuild's fixes, a model. All 12 objects were then `NOT_FOUND`, and `status` showed nothing amiss.

**Cause**, from reading. The group has a rebuild on record that this survivor never knew, and nothing compares the two. So it can be detected. No fix has been tried.

**Test.** `UnknownToTheSurvivorTest.anEarlierRebuild`, which is expected to fail. The simulator stops it sooner than the claim, as the second rebuild forks the controller's log.
