# A lone cluster's rebuild serves older states after a class was relaxed

**Open.** Found by the tester of the rebuild's fixes, a model. With the survivor down, the class went to two replicas and saves went on. After the rebuild every object was older, and one version had two values.

**Cause.** The present rules come from the other clusters, and a group of one has none. The seeded runs stop their operators in just this case, so they cannot see it.

No fix has been tried.

**Test.** `UnknownToTheSurvivorTest.aClassThatWasGivenFewerReplicas`, which is expected to fail.
