# Forming a retired cluster anew made a false gap

**Found by** a model tester, on real hosts. Release 0.4.0 has it too.

**How it showed.** A cluster was retired, switched off and formed anew. The feed told of a gap for the whole time between, and moments in it were refused.

**Cause.** Every new feed begins with a gap, which began where the old cluster's files ended.

**First fix.** It began [just before the return](rejoin-refuses-moments.md). That left a false gap of some seconds, as a shard did not know whether its feed was new because its cluster was, or because history was switched on or its mark was damaged.

**An attempt failed.** A feed that began in a shard with no record said so. But an empty shard may have had objects: in the simulator, a class had no record in any shard 100 s after an object was minted and deleted. If history was off meanwhile, a real gap would go untold, which is worse than a false one. It seemed that the configuration would have to say since which version a class has had history.

**Fix.** The shard's log knows. A feed that begins as its shard opens, at position 0, has every change that the shard ever had. Its mark keeps the time of that first gap, so any later one tells itself apart, even if an older primary notes it.
The archiver passes over such a start if it has stored the end of the cluster's last seat, and the name has had at most one seat since: a new cluster is pulled from even before it is added. A shard that is given up starts at 0 again, but under another seat and era.

**What is left.** The gap is still told, though nothing is missing, if the first primary fails after another entry and before its mark, or if the archiver restarts between hearing two of the new shards.

**Tests.** `ReturnTest.noGapIsTold…`, on real hosts, and `BlankStartTest`, which has the case that the attempt failed on.
