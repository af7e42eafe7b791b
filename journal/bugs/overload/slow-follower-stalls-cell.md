# One slow follower made its neighbours refuse logins for minutes

**Found by** [a run of 200 hosts](../../where-the-time-goes.md#a-slow-follower-stalls-its-cell). A model then reproduced it on six, by robbing one host of 60% and then 87% of its time.

**How it showed.** The others shed 13 to 59 calls for each 100 activations, and the writes' p99 was 0.6 to 2.8 s.

**Cause.** Under strain the judge gave a *gradual* verdict: the host stayed an awaited member of each shard until that was copied. That was never revisited, however slow it became.
The calls that were refused for it then [slowed those copies](peers-refusals-slow-repair.md).

**Fix.** There is one kind of verdict. The substitute takes new writes at once, and the slow host is only a source of old records. It still stays where it is a shard's second copy.
Since every verdict now leaves shards short, a spell that is shorter than the last long repair is waited out, for up to 5 s. [The journal](../../signals-of-load.md#a-slow-follower) has the options.

**Cost.** Until they are copied, such a shard has two complete copies. Each record is still on three disks. For up to five minutes after a long repair, a host that is only moderately slow keeps its shards and primaries for 5 s in place of 1.5.

**Older releases.** A verdict's field for it is reserved, and only a leader reads verdicts to choose terms. So old logs give the same terms and placements. A leader of 0.4.1 or 0.5.0 still gives gradual verdicts, which its successor takes for plain ones.

**Tests.** `StrainedClusterTest.justAfterALongRepairASickHostStillLeavesEveryWriteInTenSeconds`, and `SickHostsTest.withTheBudgetSpentAndRepairPausedASlowHostLeavesItsShardsAtItsVerdict`. `stallsAndSlowSpellsDoNotOutrunRepair` is unchanged.
