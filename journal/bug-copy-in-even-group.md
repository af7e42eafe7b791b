# In an even group, a copy serves beside its original

**Open. Found by** a model tester, on real hosts, as what [another fix](bug-copy-votes.md) left.

**How it showed.** Four one-host clusters were cut into a, b and c, d. A copy of a started beside c and d, and had standing while the original had too. It then voted to retire b, and a protected object had two owners.

**Cause.** A copy counts among one more than half of the clusters. The rest of those meet every majority, but in an even group not every half, and standing takes only half.

**Test.** `SoleVoterCloneTest.norDoesItServeInTheOtherHalfOfFour`, which is expected to fail.
