# In a cluster that was once rebuilt, a refused claim took a deleted name out of service everywhere

**Found by** the tester of the rebuild's fixes, a model, twice of two on real hosts. It came of [granting from the last rack](rebuild-needs-replacements.md), and was not released.

**Cause.** The look at whether the shard can save was skipped for every record of the old seat, but only a state is installed unsaved. A tombstone left one seat and could not reach the other.

**Fix.** The look is skipped only if the shard's own record there is a state or a pointer.

**Cost.** None.

**Test.** `RebuildTest.butARefusedClaimForADeletedNameLeavesItToTheOtherClusters`, which failed before.
