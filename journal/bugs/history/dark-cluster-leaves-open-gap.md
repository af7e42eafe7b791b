# A cluster that left while dark left a gap with no end

**Found by** a review.

**How it showed.** Every later `history tail` and `history show` told of that gap. The last states and deletions within it never followed.

**Cause.** Only a cluster's own last batch ended its series.

**Fix.** The archiver that takes bases stores that batch, with a gap that ends. It does so once a base has been cut without the cluster, and the cluster is dark or abandoned, 30 s behind, and unheard of by any archiver. That gap calls for a base like any other.

**Not taken.** Ending it at the first base would tell of a gap for a cluster that is only cut off from the group, and still has an archiver. Having readers end it would leave out those of 0.4.0.

**Cost.** A second base.

**Test.** `OutageTest.theGapOfARetiredDarkClusterEnds`.
