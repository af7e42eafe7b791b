# A gathering beside a dark cluster stopped a group of three

**Found by** a review of the project's records. A test that was expected to fail showed it.

**How it showed.** Cluster a gathered, c went dark, and b lost its standing.

**Cause.** Every rebuilt controller abstained until both others had told it what it might have forgotten.

**Fix.** A controller that had a leader, and is gathered with all its own disks, keeps its vote. It abstains after [`--put-back`](gather-says-not-found.md), with a copied folder, and while any host runs 0.4.0.
A put-back cluster that has noticed nothing votes before its gathering too, so abstaining afterwards guarded little.

**Cost.** None known.

**Test.** `SplitOverARackTest.gatheringAsAnotherClusterGoesDark…`.
