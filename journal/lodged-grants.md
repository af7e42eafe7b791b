# A grant that waits for no late member

**Problem.** A grant waited for all three members. So a slow or silent host held up three times the shards that it led, and the only cure was to [replace it and copy](hiding-slow-hosts.md).
That kept shards whole, but left the p99 of the worst 5 s where it had been.

**Roofline.** If a share `s` of the calls waits until a fault is mended after `T`, the p99 of that 5 s is `T - 50 ms / s`. A silent rack of five has `s` = 0.6, and on real hosts `T` = 300 ms, which gives 217.
With only primaries in the way `s` is 0.2, which gives 50. Reaching that by a quicker failover would take `T` = 133 ms, less than it takes to tell silence from a pause.

## Who else can keep the grant

The next primary must learn of every grant that was answered, and one member is enough to go on from. So whoever stands in for a late member must be someone without whom the shard could not go on anyway.

| Design | Verdict |
|---|---|
| The quicker backup | The slower one could not lead alone, so two lost racks would close shards that go on today |
| A fourth host named in the term, or a warm spare | Three times as many sets of three lost hosts close the shard: [the stand-ins' trap](stand-ins.md) |
| The controller notes that one member is unawaited | The same loss, for as long as that lasts, and it needs a verdict first |
| The client holds the grant on a short lease until it is confirmed | Every client changes, and an unsure primary must both wait and skip epochs |
| Most voters keep it in memory | Quick, but a power cut forgets it. On their disks, with changes of voters, it is Raft again |
| **The controller's log** | No term is issued without it, so nothing is tolerated less |

Only the last was built. It costs a command that every host applies, so it is used only for late grants, within a budget. `Lodgings` and `LateGrants` have the rules.

With backups out of a grant's way, a slow host need only stop leading. It can be **demoted** first, and set aside if it is still slow 1.5 s later.
The figures below are from builds that always did so. The product does so only once the judge's budget of short shards is spent; that mixture has not been measured.

## What each gains

In the simulator: 20 hosts, 1,000 activations a second, 75 s of `WanderingHostsTest` on three seeds. The last column is one seed in which a rack without the leader goes silent. Computing is free there.
[experiments/lodging-race](../experiments/lodging-race/README.md) runs it.

| | p99 of the worst 5 s, ms | Of the median 5 s | Activations over 10 ms, % | Writes over 25 ms, % | MB copied | Silent rack: worst 5 s |
|---|---|---|---|---|---|---|
| Neither | 52; 27; 52 | 2.6 to 2.7 | 0.79; 0.32; 0.97 | 0.6; 0.2; 0.7 | 8.1; 5.6; 12.2 | 106 |
| Demotion | 52; 27; 52 | 27 | 3.4; 2.8; 5.2 | 3.2; 2.7; 5.1 | 2.7; 1.6; 1.9 | 106 |
| Lodging | 52; 6; 27 | 2.6 to 2.7 | 0.61; 0.16; 0.32 | 0.7; 0.3; 0.6 | 8.2; 5.5; 12.8 | 7.4 |
| Both | 52; 14; 23 | 2.8 to 3.7 | 0.43; 0.20; 0.45 | 3.3; 2.7; 5.2 | 2.7; 1.6; 2.0 | 7.4 |

Lodging is all of the gain in waits. Demotion is a trade: three to six times less copying, for five to ten times as many slow writes. It also keeps a sick host past the 350 ms that `SickHostsTest` allows,
and did badly on real hosts. So it is kept for when copies cannot be afforded, and a busy half second can still earn a verdict.

What spoils the worst 5 s now is a slow leader, through which lodged grants pass, and several slow primaries in one window.

The steps, on the first seed with both:

| Change | Activations over 10 ms, % | p99 of the median 5 s |
|---|---|---|
| Lodge after twice the usual time | 2.16 | 11.2 |
| The leader's answer brings the log's entries, so the host waits for no push. A demoted leader hands its office over | 1.73 | 10.5 |
| Lodge at once if the member was late last time | 1.09 | 3.9 |
| Six commands a second for each host, not two. A leader counts as busy only while it replaces a host | 0.50 | 2.9 |

The first guess was that a timer would do. But a tenth of all grants meet the slow backup, so the p99 became the timer plus a commit: worse than replacing the host.
The first two rows also had a bug that kept the planner from following up.

## On real hosts

One run each, on a 32-core machine from which other tenants took two to six cores.

| Run | Result |
|---|---|
| A rack of 15 hosts goes silent | p99 of the worst 5 s: 249 ms before, 91 after, with 177 grants lodged. Longest call: 395 and 537. The later build had other changes too |
| 20 noisy hosts | 0.3% of shards short, and none with one copy. **p99 34 ms against 8.1 in calm**, and 99 at worst. Release 0.3.1 had 8.0, 3.1 and 122 on a quieter machine |
| 15 and 214 hosts on that one machine | Local p99 6 and 403 ms. With 214 no core was idle, and about 200 threads waited for the one disk |

So the noisy hosts miss the goal of twice calm, which the simulator meets, and the cause was [traced later](verdicts-under-strain.md#why-twenty-noisy-hosts-miss-their-p99). 34 ms is about what demotion gives without lodging.
In one run of `sick-late` on a crowded machine, 211 grants were lodged where about 200 met the slow backup, yet those two seconds had a p99 of 61 and 75 ms, against 13.
So the budget was not the limit there. Cold code is the likelier cause, in the controller's commit or in the two changes of terms. Racing the four designs on real hosts would tell.

On 60 machines, hosts that an import had got demoted still served half their share two minutes later. The planner evened out primaries only once no replica was moving, and 64 always were.
It now gives a host that leads a quarter fewer than another its primaries at once. That was checked only in the simulator.

## Hosts that are only busy

On machines near their capacity the judge set a quarter of a small cluster aside, for ever longer after each relapse, and the rest then turned calls away.
A busy host and a slow one look alike from outside, but the outcome tells: the host passes its probes, and the others shed. It is then let back at once. That has been tried only in the simulator.

## A silent rack's longest call

`bench/run --quick --only sick-rack` once gave 291, 713 and 1,130 ms, against 299 to 356 for 0.3.1, which looked like a regression. Four more runs of each on a quiet machine, before lodging, gave 311 to 383 ms, against 311, 446, 1,024 and 1,245.
The sampled history of each long run had one write that ended after a second, about when the rack is marked down. By reading, such a call went by way of a silent host to a primary that did not change. That is not shown.
The verdict came at 168 ms, the plan at 200, the terms reached the hosts at 218, and all were open at 295.
