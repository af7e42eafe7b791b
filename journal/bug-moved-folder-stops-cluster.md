# One moved folder stopped its cluster once that host led

**Found by** the tester of the rebuild's fixes, a model. The fix for [restored disks](bug-K7-restored-disk-reverts.md) had caused it.

**How it showed.** In a group of two with the other cluster dark, one host of three was moved to another disk. When it came to lead, the cluster lost its standing for good.

**Cause.** Only the other cluster could confirm a copy.

**Fix.** So does a lease with standing, which only a leader that is itself confirmed can give. A moved host that leads before it has had one still waits.

**Cost.** None.

**Test.** `MovedFolderTest`.
