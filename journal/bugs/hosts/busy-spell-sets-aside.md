# A healthy host is set aside for a busy spell

**The verdict remains, since no judge can tell the two runs below apart. It now [costs little, and has a budget](../../hiding-slow-hosts.md). A busy cluster [sits such spells out](../../verdicts-under-strain.md).** Known as K23, and found by the audit's `repair`, which then also refuses about 0.1% of its activations.

**How it shows.** In one run on a shared machine five hosts were set aside, each as `slow` at 24 to 56 ms against 3 to 10. The four whose probation was seen passed it in the least time allowed.

**Two causes are gone.** Answers that need no sync were [compared with those that do](../commands/unknown-write-shown-short.md), and [a stall was taken for a queue](K22-refused-for-a-stall.md).

Four runs of `repair` on a machine that was short of CPU, where the load from others varied:

| Code | Refused of 1.6 million | Set aside |
|---|---|---|
| With the first fix only | 5,059 | 5 |
| With both, beside another part of the audit | 151,006 | 0 |
| With the first only, beside the next | 20,918 | 1 |
| With both | 0 | 3 |

**What is left.** A verdict needs about 75 ms of late answers, and a host that is collecting, compacting or sharing its core gives those. Until such a spell ends,
its peers see just what they see of a host that has fallen sick. `SickHostsTest` demands that a host which sends 20 ms late be out in 350 ms, so no judge can pass that and also sit out a
spell of half a second. Waiting for some seconds would keep the promise of 10 s, at the price of that much longer a bad p99 beside a sick host. Asking the accused what it is busy with was not tried, and would help only where it knows.

**The two runs.** Twelve simulated hosts carry the load of `SickHostsTest`, with seed 1. One sends 20 ms late: in one run for 0.5 s, in the other for good.
The worlds' fingerprints are equal at 350 and 498 ms, and differ at 600. It is the same with 40 ms. So whatever any host knows or is asked by 350 ms, the accused included, is the same in both.

**An attempt.** The leader was made to wait until two witnesses had kept their complaints up for 0.6 s. That spares the spell, but misses the 350 ms, so it was not kept.

| Verdict after, ms | 20 ms late for 0.5 s | For good | 40 ms late for 0.5 s | For good |
|---|---|---|---|---|
| As it is | 136 | 136 | 156 | 156 |
| Waiting | None | 838 | None | 858 |

A wrong verdict loses nothing and refuses no write. But moving the shards is work, and under heavy load it can begin a rush.

**Test.** `NoisyHostsTest.aHostThatIsBusyForHalfASecondLeavesNoShardShort`, beside one that demands no verdict and is expected to fail. The audit's `repair` now demands that no activation is refused.
With the budget it refused none of 1.6 million in one run on a crowded machine, in which five hosts were set aside, and none during the repair.
