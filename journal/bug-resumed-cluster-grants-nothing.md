# After `--resume-without`, shards can still wait for the absent host

**Open.** **Found by** a model tester, on real hosts.

**How it showed.** Three hosts were killed in turn, and the first two came back. Sessions opened after the word, but every object stayed `UNAVAILABLE`.

**Cause.** The last two had opened terms without the first, so only one disk of each open term is back. A shard takes the later of two, in case one was rolled back. The word rules that out, but reaches only the controller.
The first guess was that restarted members always wait for all the others. A log of the hosts that the leader asked showed the short terms.

**Not tried.** The word could be logged with the running processes that it is about, so that each of their disks counts for two. `status` and the runbook name today's way out, `cluster recover --lose`.

**Test.** `ShortArrivalTest.andIfTheyFailedInTurn`, which is expected to fail.
