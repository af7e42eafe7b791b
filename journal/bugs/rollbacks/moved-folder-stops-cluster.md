# One moved folder stopped its cluster once that host led

**Found by** the tester of the rebuild's fixes, a model. The first fix for [restored disks](K7-restored-disk-reverts.md), which doubted a copied folder, had caused it.

**How it showed.** In a group of two with the other cluster dark, one host of three was moved to another disk. When it came to lead, the cluster lost its standing for good.

**Cause.** Only the other cluster could confirm a copy.

**Fix.** So does a lease with standing, or any running host that remembers one. That holds for every restarted host, since copies are not told apart.

**Cost.** None.

**Test.** `ColdStartTest.aHostThatRanOnVouches…`.
