# A consent to a founding lapses though the vote was held

**Open.** **Found by** a review of the project's records. It was then shown in the simulator.

**How it showed.** Cluster b votes for a founding just as a, which had consented, is cut off. After 22 s, a founds a group of its own. Both have a version 1.

**Cause.** A consent lapses by time, so that a failed founding bars no other.

**Not yet tried.** A consent could bind until the deciding cluster denies the founding. It then needs an operator's word for a deciding cluster that was wiped.

**Test.** `FoundingTest.aClusterThatIsCutOffAsItVotes…`, which is expected to fail.
[A losing vote that is finished after rebuilds](bug-rebuild-reuses-version.md) is open too.
