# Hiding slow hosts without spending copies

**Problem.** On 214 machines with no fault dealt, the [judge](../docs/hosts.md#sick-hosts) gave 86 verdicts in 100 s, and a fifth to a quarter of all shards lacked a complete copy.
Some had one. A lost rack waited 60 s for a copy that took 8, and the repair never ended. `bench/run --only noisy-hosts` shows the same on 20 hosts: 32% short, and up to 127 shards with one copy.

**Where the copies went.** Not in the verdict, which takes 0.2 s, but after it. A substitute waited a minute before it copied, so the shard was short until the host came back:
3 to 48 s of probation, and 10 s of warming up. The copy that this saved takes 50 ms there, and a third of a second for a region's shards of 7 MB.

**Roofline.** If each host is judged `v` times a second, and a shard is then short for `T`, the share of short shards is `3 v T`, whatever the cluster's size.
The noisy hosts have `v` = 0.012, so 1% allows 0.28 s; the 214 machines had 0.004, which allows 0.8 s. Likewise the share of calls that meet a slow host is `3 v` times the time to move it aside.
That is at least two late answers, one after the other, and two commits of the controller: about 60 ms.

## The race

`WanderingHostsTest` deals the same faults in the simulator, and gave the same 33% as real hosts. These have 20 hosts, 512 shards, 1,000 activations a second and 75 s, on seeds 1 and 3.
Computing is free there, and a copy takes a few milliseconds. The losers are in [experiments/slow-host-remedies](../experiments/slow-host-remedies/README.md).

| Design | Shards short, % | Most with one copy | Activations over 10 ms, % | p99 of the median 5 s, ms | MB copied |
|---|---|---|---|---|---|
| Before: wait a minute | 33; 42 | 36; 61 | 0.67; 1.06 | 3.8; 4.2 | 3.4; 4.1 |
| Move only the primary's role | 0; 0 | 0 | 18; 21 | 27; 43 | 0 |
| Judge only what has lasted 1 s | 0.02; 0.02 | 0 | 3.9; 5.7 | 52; 52 | 0.7; 0.6 |
| Copy at once, and keep the slow host until that is done | 0; 0 | 0 | 1.00; 1.72 | 2.6; 27 | 7.1; 10.1 |
| **Copy at once, without the slow host** | 0.17; 0.17 | 0 | 0.72; 0.95 | 2.6; 2.7 | 7.0; 10.7 |

What each change of the winner gains, in the order in which they were made:

| Change | Shards short, % | Activations over 10 ms, % |
|---|---|---|
| Copy at once. A slow host stays where it is a second copy, which alone takes "one copy" to none | 1.40; 1.93 | 0.71; 1.31 |
| A substitute tells its primary that it has finished. An idle shard asked only once a second | 0.52; 0.83 | 0.66; 1.02 |
| Primaries gather such news for 50 ms, not 200. Without the row above that gave 1.13 and 1.58 | 0.17; 0.17 | 0.72; 0.95 |
| The leader probes a host after one answer at 2.5 times the limit, not 4, and does not rest between late probes | 0.13; 0.11 | 0.52; 0.76 |

The worst 5 s stayed at 27 to 52 ms in every design: a window with three new slow hosts has over 1% of late calls, unless each is gone in 0.1 s.

**Keeping the old copy.** A host that is back within a minute must fetch only what it missed, so the placement lists it as `keeping`: it drops nothing, the horizon waits, and `Placer.handBack` gives it those shards again.
Dropping the copies instead cost only 10% more bytes on one seed, and none on the other, because this workload rewrites every object in 10 s. A region rewrites 0.5% of its objects a second.
The first version let the balancer even out the substitutes meanwhile, and then undid that: 27 moves for 24 lost replicas. It now counts on the return.

## A budget

Where a copy takes longer than `0.003 / v`, copying at once cannot keep up. So the judge watches the share of short shards, which needs no sizes, and over 0.8% wants a host found slow twice, 2 s apart.
That also calms it during a repair or an overload, when copies are slow and verdicts are many. On 214 simulated hosts, with 2,048 shards, pages that take 0.3 s, 3,000 activations a second and three times the region's verdicts; one seed of 40 s:

| | Shards short, % | Most with one copy | Activations over 10 ms, % | Verdicts |
|---|---|---|---|---|
| Before | 35.7 | 42 | 2.6 | 124 |
| Copy at once | 1.39 | 0 | 2.4 | 125 |
| With a budget of 0.5% | 0.90 | 0 | 3.6 | 86 |
| And the earlier probe | 0.87 | 0 | 3.2 | 77 |

So the budget is paid for in slow calls, and it was raised to 0.8% after these runs. That load gives each host a tenth of a region's calls, so evidence comes slowly in all four rows.

## On real hosts

These runs shared a 32-core machine whose load was 70 to 120, so their waits say little. No quiet run was made, and what the copying costs the p99 is not known.

| Run | Result |
|---|---|
| 20 noisy hosts, two runs | 1.1 and 1.3% of shards not conforming, which counts those that are being handed back too. None had one copy, and nothing was refused. The second had a local p99 of 80 ms, against 28 in calm, and 342 at worst. Both miss the goal |
| A rack of four is killed | Whole 14 s later |
| The audit's `repair` | Passed, with nothing refused. Whole 56 s after the loss |
| The audit's `sick`, three runs | In the first, a starved host was not set aside within 10 s; its logs were not kept. In the other two that took 2.6 s, which fits a budget spent by a silent host just before. So the budget may have been the cause. The leader now probes a spared host after 2 s, and does not wait for a second complaint |

## Not built

These were settled by reasoning.

| Design | Why not |
|---|---|
| The host that is set aside goes on receiving changes, unawaited | It cannot know that it has the last ones, so it can reopen nothing without its substitute. That pair already has every record between them. It would only return sooner, for the same bytes |
| It stays awaited for writes, but not for grants | It would have every saved write, and nothing would be copied. But it could lack a grant or a departure, so two lost hosts would lose the shard: [the trap of the stand-ins](stand-ins.md) |
| A grant waits for the quicker backup | The same, for every shard at all times: a member that never stopped could no longer lead alone |
| A warm spare for each shard | At best it is the winner with copies that take no time, which is what the 20 simulated hosts have. It costs a third more disk and writes always, where the winner copies only after a verdict. It is the next step if shards are so large that the budget is always spent |
| A stated wait from each shard's size | The copy is paced and gives way to clients, and a host that returns overtakes it. So beginning too early wastes little |

**Cost.** A needless verdict now copies a host's replicas once, at `repair throttle` at most, and they take twice their room for up to 80 s. A host that had lately been short of room at first kept none, and so fetched everything again. That broke the promise and freed no room that a substitute could use. Now only a host whose replicas must leave anyway keeps none.
A crashed host that takes over 10 s to return is partly copied in vain.

## A crash loop

A host that died after each start was waited for anew each time, so it was never replaced. An absence now ends only once the host has been well for 20 s (`RepairTest.aHostThatKeepsCrashing…`).

## All hosts late at once

`SickHostsTest.whenAllSlowDownAtOnceNoneIsSick` failed on three seeds of six. When the leader was itself the witness, its second opinion compared the accused with a probe of itself, which crosses no network.
It now probes a third host, and twelve seeds of twelve pass.
