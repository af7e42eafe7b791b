# Forming a retired cluster anew made a false gap

**Fixed, but for the seconds around its joining. Found by** a model tester, on real hosts. Release 0.4.0 has it too.

**How it showed.** A cluster was retired, switched off and formed anew. The feed told of a gap for the whole time between, and moments in it were refused.

**Cause.** Every new feed begins with a gap, which began where the old cluster's files ended.

**Fix.** It begins [just before the return](rejoin-refuses-moments.md).

**What is left.** That short gap is told, though nothing is missing. A shard does not know whether its feed is new because its cluster is, or because history was switched on or its mark was damaged. Any added cluster has such a gap.

**An attempt failed.** A feed that began in a shard with no record said so, and the archiver excused its first gap if the cluster's seat came right after a stored end. Both tests of `ReturnTest` passed on real hosts, and a moment after the return had the new cluster's object.
But an empty shard may have had objects. In the simulator, a class had no record in any shard 100 s after an object was minted and deleted. If history was off meanwhile, a real gap would go untold, which is worse than a false one. A sound fix needs the configuration to say since which version a class has had history.

**Tests.** `ReturnTest`, of which `noGapIsTold…` is expected to fail.
