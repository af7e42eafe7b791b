# A large cluster that fell behind sent its voters more

**Found by** the [run of 3,003 hosts](../../region-and-dense-target.md#wide-leases-gave-way). A review suspected the loop.

**How it showed.** Hosts in clusters of 220 or more kept losing their leases, and two clusters' sessions ended.

The simulator counted no CPU, so it now can charge the control thread for each packet (`Machine.chargeControl`). With 64 hosts, 3,000 sessions and 0.4 ms a packet, the cluster was steady.
One stall of 300 ms at the leader then swamped it for the rest of the run:

| At the first leader, in 5 s | Before the stall | 5 to 10 s after | 15 to 20 s after |
|---|---|---|---|
| Renewals sent one by one | 0 | 5,906 | |
| Polls of the voters | 0 | 7,730 | 9,529 |
| Lost host leases so far | 0 | 110 | 173 |

**Causes.**

1. 30 ms of lag gave everyone grace, and grace turned off all relays and batches. Without grace, a relay that took 100 ms was bypassed, and so was a batch that took 250.
2. [Late answers put off renewals.](late-answers-end-host-leases.md)
3. **Why sessions ended.** A renewal that had waited 500 ms asked all five voters, by itself, and again every 500 ms. So a late renewal cost tens of packets, just when the voters had a queue or an election.
   With the first two causes mended, a stall of 2 s still brought 5,000 polls a second to a voter, and 80 sessions had lapsed within 20 s. A voter's note was also thrown away after 1 s and the grace, and no renewal succeeds without those.

These are the simulator's causes. That they were those of the real run is inferred.

**Fix.** A cluster of 48 hosts or more keeps its relays under grace, and any cluster its batches. Both wait longer for answers then, and rest longer between batches, so the voters get fewer the more they lag.
Polls of the voters leave each host in batches (`VoterRenewals`), about 500 a second in a whole cluster.

| Option | Why not |
|---|---|
| Only keep the relays | By arithmetic, at that run's rate a relay's round carried about one save, so it spared a third |
| Serve leases before other control work | The flood was itself lease traffic |
| Poll only while the leader is silent | The flood would then meet the election |

**Cost.** Under grace, a save in a large cluster waits for up to an eighth of the grace, and at most 0.5 ms for each host. With no leader, a renewal waits up to 2 ms for each host. Polls go singly until every host runs 0.4.1.

**Tests.** `CrowdedVotersTest`. `bench/run --only crowded-cluster` counts lost leases and holds on real hosts, and `--tree` names another checkout.
It starts seven hosts a core, so 224 on 32 cores. For 180 s it offers 1,344 activations a second, polls 23 hosts' status, and makes nine changes.

| | Lost host leases | Sessions that expired | Lost holds | Refused |
|---|---|---|---|---|
| 0.4.0, three runs | 1,451; 70; 420 | 27; 11; 16 | 0; 0; 0 | 0; 0; 0 |
| 2d87b52f, one run | 0 | 0 | 0 | 1 |
| ab73a733, three runs | 109; 0; 0 | 14; 6; 1 | 0; 0; 0 | 2; 0; 1 |
| 2d10000b, three runs with nothing else on the machine | 0; 0; 0 | 4; 6; 6 | 0; 0; 0 | 0; 0; 0 |

So one machine shows the lost leases, but not the wide run's lost holds. A linter and some unit tests ran beside the start of 0.4.0's first run. A search of the sources, and light work such as checkouts, ran beside ab73a733's first, whose logs were not kept.
The one expired session that was looked at was the load's. No hold was lost, and the expiries were not traced. The load opens and closes extra sessions every 5 s on purpose, so a repeated opening or a lost closing would leave one to expire.
A count of the sessions opened during a run (76, 78 and 76) was meant to show clients that had lost theirs. It could not tell those from the extra ones, and was removed.

**What is left.** From the leader's commit of a version until a host has stored it, that host's lease is not renewed, and 3.75 s can end it. All hosts store it at once, here on one saturated disk: in the last run, the last of them had it 4.5 s after the change was asked for.
That may be what cost the 109 leases. It pauses a host's grants, and evicts nobody.
The leader could renew such a host for one more lease, with no new standing, since a version is settled by the leases that were given. That was not built: a dead disk looks the same, and would then hold up every change for twice as long.
`LeasesTest` shows it, and is expected to fail. A later cause of lost leases was [unbounded rounds of signatures](../../bounded-signatures.md).
