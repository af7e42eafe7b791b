# Quick reboots of two one-host clusters stopped the third

**Found by** a model tester, twice on real hosts. Both were back in 3 s, and the third then refused its own objects for 8 s. 0.4.0 refuses none.

**Cause.** After [a fix for 0.4.1](copy-gives-standing.md), a sole voter that had moved gave no standing until it had outwaited a twin. That takes 22 s, and standing lasts 20.

**Fix.** It grants at once, but [marks the grant](copy-votes.md). The third cluster counts such grants if all three clusters give theirs. Were one a copy's, the other two would still be half of the group.

**Cost.** A third cluster that runs 0.4.0 ignores marked grants, and pauses as before. The rebooted clusters still outwait a twin before they serve their own records, which include standbys' copies and directory entries.

**Test.** `SoleVoterCloneTest.quickRebootsOfTwoStopNoThird`. On real hosts none of 317 activations was refused.
