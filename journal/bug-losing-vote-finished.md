# After rebuilds, a vote that lost is finished under the winner's number

**Open.** **Found by** a review of the project's records. It was then shown in the simulator.

**How it showed.** Only c votes for one change, and is cut off. Clusters a and b decide another as version 2, and are then rebuilt from hosts that were away. The first change becomes version 2.

**Cause.** `Relearning.fence` adopts the latest vote that anybody remembers, as Paxos must. Here nobody remembers the winner.

**An attempt that failed.** The rebuilt cluster voted for the same change under a [skipped number](bug-rebuild-reuses-version.md), at its own ballot. That passed the test.
But every controller sees the same if c's vote won, and only the proposing host has heard so. That host then has version 2 while the others skip it, so the configuration forks among running hosts.
Dropping the vote does that too. Today the number is reused only once nothing in reach has the first version, which is the smaller harm.

**Left to try.** Skip the number only after every host of every cluster has answered or been declared lost. One dead host would then hold up a disaster's recovery.
That was not built: it trades this case, which takes a lost vote and the rebuild of a majority, for a wait in any rebuild that finds a vote.

**Tests.** `ForgottenVotesTest.aVoteThatLost…` is expected to fail. `oneThatWon…` failed with the attempt.
