# Repair after a rack's loss seemed to begin late and take half a minute

**Fixed** by [copying at once for a slow host](../../hiding-slow-hosts.md). The first fix, below, worked in the simulator, but 0833cb66 still [took 33, 33 and 42 s](../../cost-of-the-fixes.md#a-racks-failover-at-0833cb66),
where 0.3.0 took 1.6, 1.6 and 1.0. It made verdicts fewer, and left what each costs: a third of the replicas of eight hosts waited for 3 s of probation and 10 s of warming up, and a second verdict in that time began it again.
With a local p99 of 77 ms before the loss, that machine gave verdicts often enough for the count never to reach zero.

Now no replica waits for a slow host, and a repair spends the judge's budget, so brief spells give no verdict until it is over. In one run of `bench/run --quick --only rack-killed`, on twelve cores of a crowded machine,
copying began 10.5 s after the loss and took 3.2. The old build's runs were not repeated with logs, so its 33 s are explained by the traces below and by reading.

**Found by** [timing the fixes](../../cost-of-the-fixes.md). It was traced by a model, from the hosts' logs and `/v1/repair` in three more runs each of 26dc97f and 25aa58f3, on 32 cores that ran nothing else.

| | 0.3.0 | 25aa58f3 |
|---|---|---|
| Repair began, s | 60.7, 60.2, 60.3 | 60.4, 60.4, 63.6 |
| Repair took, s | 1.0, 7.2, 1.6 | 2.1, 19.2, 29.1 |
| Healthy hosts set aside as slow, in the whole run | 2, 1, 1 | At least 5, 7, 5; the logs were cut short |

**Cause.** Nothing stalls. In each new run, at most 201 of about 2,300 replicas were left to copy some 63 s after the loss. But the benchmark counts every replica that waits or is being copied, and
[healthy hosts are set aside](../hosts/busy-spell-sets-aside.md) more often than in 0.3.0, for answers of 19 to 73 ms. Each verdict makes over a thousand replicas wait for that host, through its probation and its warming up.
The one slow run of 0.3.0 had such a verdict after the loss too.

**Why there were more verdicts.** The judge's limits were set for answers that take one write. A backup now writes its log and then a mark, so each delay of its disk showed twice.
It now says how long it waited for the mark, and the primary leaves that out. Doubling the limits instead would also have excused a host that sends late.

Verdicts in five simulated runs of 6 s, on 12 hosts at 2,000 saves a second. Each disk takes 1 ms, but longer for 0.3 s about every 6 s.

| Slow spell, and state | 0.3.0 | Before | Now |
|---|---|---|---|
| 7 ms, 1 kB | 10 | 17 | 11 |
| 5 ms, 16 kB | 0 | 9 | 0 |

The simulator's computing is free, so it cannot show whether the added work of a save causes verdicts too.

**One real delay.** A shard also waited for a substitute that was set aside or lost, though that had no copy yet. Such a host is no longer waited for.

**Cost.** A host that is lost again while it is catching up has those replicas rebuilt at once. An answer that waited for a mark is a few bytes longer.

**Test.** `layout.RepairTest.aSubstituteThatIsSetAsideJustBeforeThenIsNotWaitedFor`, and `NoisyHostsTest.norForADiskThatIsBrieflyAFewMillisecondsSlower`.
