# A consent to a founding lapsed though the vote was held

**Found by** a review of the project's records. It was then shown in the simulator.

**How it showed.** Cluster b votes for a founding just as a, which had consented, is cut off. After 22 s, a founds a group of its own. Both have a version 1.

**Cause.** A consent lapsed by time, so that a failed founding bars no other.

**Fix.** A consent lapses only once the deciding cluster has left the founding, which it never does after voting (`Finisher`). The question is a vote for version 0, which changes nothing, and which 0.4.0 answers too.
Asking it to withdraw would not do: the answer is the same whether it has voted or has withdrawn already.
At first a cluster that does not follow the new group went on asking for ever, as a run on real hosts suggested. It now stops once it is told of a version, and stays bound.

**Cost.** A cluster stays bound while the deciding one is silent. If that is gone for good, the bound one is formed anew, which loses nothing, as it has no data yet. The refusal says so.

**Tests.** `FoundingTest.aClusterThatIsCutOffAsItVotes…`. Two older tests had a cut-off cluster found its own group, which is this bug as that cluster sees it. They now expect the refusal, and keep their other assertions.
