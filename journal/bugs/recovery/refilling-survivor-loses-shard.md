# A survivor that was being refilled lost a shard whose every save it had

**Found by** seed 978143 of [the disasters' sweeps](../../disasters-beside-outages.md), which replays at 49efd558. A host that was alone in its rack came back 4 s before the other racks were destroyed.
It copied four shards, never asked for shard 1.1, and that one was `LOST` even after `--keep-older`.

The seed was replayed with a log line at each join and at each attempt to copy. It showed two bugs, and with either fix alone the seed keeps every promise.

| Second | Shard 1.1; h1 and h4 share a rack |
|---|---|
| 3.6 | h2 joins the first term |
| 4.2 | h2 loses power, with nothing logged. Two creations are under way. They are never acknowledged, and short-handed terms commit them at positions 1 and 2 |
| 44.9 | h4 restarts. h1 has a complete copy and takes its place, and h4 is *awaited* |
| 45.3 | h2 joins with a gap of 1 to 2, and logs 3 to 41. Its copy is refused 17 times, as the shard awaits h4 |
| 49.0 | h1, h3 and h4 are wiped |

## The copy waited for a host that could not spare it

Copying waits up to 10 s for an absent host, whose return would make the copy needless. But nothing asked whose place the host could take. h4 could only have replaced its rack-mate, which was complete.
So the only copy in a third rack waited for nothing.

**Fix.** A host is awaited only if it could replace a member that has yet to be filled, in a layout that is as good: no rule more is broken or bent, and it spans as many racks (`FormerHosts.couldSpareACopy`). Otherwise it merely keeps its copy.

## The survivor was not believed to have heard its own term

A rebuild does without a gap if no whole record in it can have been acknowledged. A member has all that its own last term acknowledged, and the later terms here were short-handed, so this gap qualified.
But a disk was credited with its term only if it had committed something, because a fork is noticed by committed positions, and an empty log has none.

**Fix.** An empty log is credited too if the history that it joins names its term (`Coverage.heardOf`). Then it is of that very log.

**Wrong guesses.** The survivor had no earlier complete copy that joining gave up: it had nothing. And the sweep's entry called the shard "rightly listed as lost", since an incomplete replica counts as no copy. That has not been so since [the gathering of gaps](rebuild-loses-shard-split-over-rack.md).

**What is left.** A survivor that lacks a save which a *full* term acknowledged without it is still no copy, and its shard is listed as lost. That takes another host of its rack, or a fourth rack, to have stood in for it.
A disk that is put back to a moment before its first record is now believed like one that is put back to any other moment.

**Tests.** `layout.RepairTest.noCopyWaitsForAHostThatCouldNotTakeItsPlace` and `RebuildTest.aSurvivorThatLeftAShardBeforeItsFirstRecord…`. Each fails without its fix.
