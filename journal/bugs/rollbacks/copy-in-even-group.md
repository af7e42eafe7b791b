# In an even group, a copy serves beside its original

**Found by** a model tester, on real hosts, as what [another fix](copy-votes.md) left.

**How it showed.** Four one-host clusters were cut into a, b and c, d. A copy of a started beside c and d, and had standing while the original had too. It then voted to retire b, and a protected object had two owners.

**Cause.** A copy counts among one more than half of the clusters. The rest of those meet every majority, but in an even group not every half, and standing takes only half.

**Fix.** It counts only among one more than a majority, which is the same in an odd group.

**Cost.** In a group of four, a one-host cluster that reboots beside a dark one waits for `cluster recover --current`.

**Test.** `SoleVoterCloneTest.norDoesItServeInTheOtherHalfOfFour`.
