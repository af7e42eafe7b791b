# `config abandon` was refused for ever, behind a sweep that another list blocked

**Found by** the tester of the fixes to write-offs, a model.

**How it showed.** Two of five clusters were destroyed, one a standby of the other. The second could never be abandoned: its
objects were said to be still being handed over.

**Cause.** A standby swept all the lists that it took up together in one pass, so a list that could finish waited for one that
could not. Only the refused abandonment would have freed it. [Letting a list outlive its abandoned
holder](abandon-refused-for-ever.md) brought this out: before, the first abandonment dropped the stuck list.

**Fix.** A standby sweeps and reports lists with different members apart. And abandoning does not wait for a class in which some
list is stuck. That loses nothing, since a list that can finish without the cluster still does.

**Cost.** A standby scans a shard once for each set of members.

**Test.** `GoneHoldersTest.aListThatWaitsForADarkStandbyHoldsUpNeitherOtherListsNorAnAbandonment`. The seeds missed it because
they heal every fault before they demand that handover ends.
