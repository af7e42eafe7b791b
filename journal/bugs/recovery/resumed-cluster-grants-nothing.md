# After `--resume-without`, shards still waited for the absent host

**Found by** a model tester, on real hosts.

**How it showed.** Three hosts were killed in turn, and the first two came back. Sessions opened after the word, but every object stayed `UNAVAILABLE`.

**Cause.** The last two had opened terms without the first, so only one disk of each open term was back. A shard takes the later of two, in case one was rolled back. The word rules that out, but reached only the controller.
The first guess was that restarted members always wait for all the others. A log of the hosts that the leader asked showed the short terms.

**Fix.** Each process that hears the word says so in its reports of its disk, which then counts for two. Nothing is logged: the word is about that process's disk, and ends with it.

**What it does not cover.** A disk whose last write is torn, or whose folder was found copied or damaged, since an operator cannot know what it lacks. Its shards wait until the absent host returns or is declared lost, which is no rebuild either.
Nor does it reach [the writes of the last second](../placement/restarts-withhold-last-writes.md). Their doubt is about the absent disk.

**The first version** remembered a copied folder only for one process. After another power cut, a model tester's true word opened a shard from it, and saves were lost (`word-covers-old-copy`).
A host now stores the position at which it was admitted with such a folder, and the word covers only later terms.

**Cost.** A wrong word about a device's snapshot can now open a shard from that disk alone.

**Tests.** `AbsentVoterTest`, and `SuccessionTest.oneThatIsDeclaredCurrent…`.
