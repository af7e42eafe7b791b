# After rebuilds, a vote that lost is finished under the winner's number

**Found by** a review of the project's records. It was then shown in the simulator.

**How it showed.** Only c votes for one change, and is cut off. Clusters a and b decide another as version 2, and are then rebuilt from hosts that were away. The first change becomes version 2.

**Cause.** `Relearning.fence` adopts the latest vote that anybody remembers, as Paxos must. Here nobody remembers the winner.

**An attempt that failed.** The rebuilt cluster voted for the same change under a [skipped number](../recovery/rebuild-reuses-version.md), at its own ballot. That passed the test.
But every controller sees the same if c's vote won, and only the proposing host has heard so. That host then has version 2 while the others skip it, so the configuration forks among running hosts.
Dropping the vote does that too. So in 0.4.1 the number was reused only once nothing in reach had the first version, which is the smaller harm.

**Fix.** `OrphanedVotes` acts if a rebuilt cluster finds an open vote while fewer than half of the clusters remember theirs. After the fence, it has each cluster's leader ask every host.
If one has the version, or is still counting votes, the rebuild waits for gossip to bring it. If none has, the cluster votes, in the fence's ballot, for a version that changes nothing and has a skipped number. Its comment names the change that was dropped.

That is safe since every majority has a rebuilt cluster, whose vote then outranks the orphan, and the fence keeps any host from learning the old outcome after it has answered. A second rebuilt cluster adopts the first one's replacement, as it would any vote whose number is skipped.

| Choice | Verdict |
|---|---|
| Ask controllers only | The attempt above |
| Finish the same change under a skipped number | A configuration has its own number in a dozen places, such as seats, losses and gates. No surviving host has acted on the change, so dropping it is like any other that the rebuild forgets |
| Erase the vote | A cluster that is dark now would bring it back |
| Ask every host in each rebuild | One dead host would hold up every recovery |

A leader that had only *heard* of another cluster's vote would also finish it, however long after that cluster was gone. It now forgets the report after one try. That was found by reading.

**Cost.** Such a rebuild waits for a dead host until `--ignore-silent`. It may drop a change that had won, if all who knew that are lost. While any cluster runs 0.4.1, whose hosts cannot be asked, the vote is finished as before.

**On real hosts,** one run each. Cluster c was 500 ms from the others, and every host was killed as soon as the vote was in c's log. Then a and b decided version 2, and were rebuilt. In 0.4.1 the loser became version 2. Now the history goes from 1 to a skipped number. The wait for a silent host was shown only in the simulator.

**A slip.** The list of awaited hosts was cleared at the start of each try, and a try takes a second, so `status` almost never named them. The test of the silent host showed it.

**Tests.** `ForgottenVotesTest.aVoteThatLost…`, `aVoteThatWon…` and `oneThatWon…`.
