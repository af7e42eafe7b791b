# The whole target, with fourteen hosts to a machine

## The questions

One machine holds a thirtieth of the hosts that these need, and no tunnel or virtual disk. [Seventy hosts](seventy-crowded-hosts.md) carried their share on five machines, but say nothing of what grows with a cluster.

| Run | Question | Smallest size that answers it |
|---|---|---|
| The largest cluster | What share of 60,000 activations a second do 450 hosts hold on 32 machines of eight cores? Do the controller and its relays stay quiet at that size, and what does a silent rack of 56 cost? | 448 hosts on 32 machines, and five for the load |
| A seventh | Do the directory, the standbys and three retirements fit beside that load, in CPU and in disk? How long does each step of the script take? The whole target can be paid for only once | The same machines, as 15 clusters |
| The whole target | Are 3,000 hosts, 90 million objects and 400,000 activations a second carried together, through changes and lost racks? If not, how much is, and what limits it? | 215 machines, and 35 for the load |
| Rests | The first two runs were short of packets and turns, and not of work. Do longer rests between turns shorten the waits behind a tunnel? Do the changes to failover end a silent rack's stall? | 70 hosts on five machines, and two for the load |

Each was run once. Hosts had heaps of 1.5 GiB and Java's ordinary compilers, and were told of two processors. Together the runs took 910 core-hours, of which the whole target took 706.
Here a refusal includes `OWNED`, which the workload's few hot objects earn. That is most of the counts under 0.1%.

## The largest cluster: half its load, in a spoiled run

`80979e11` ran 450 hosts in eight racks, with 13.5 million objects. Two faults of the set-up spoiled it.

- **The founding machine ended its 15 hosts,** the leader among them. Its `lab up` waited for a moment with every shard open. The import had begun by then, and some shard was always on the move. It no longer waits for that.
- **Two of five generators had half their time stolen.** They fell seconds behind, and lost their sessions and 777,000 holds, which breaks `NO_EVICTION`. Every other promise held. The table is of the other three.

| Offered in all, a second | Local median, ms | p99 of the median 5 s | Servers busy |
|---|---|---|---|
| 15,000 | 61 | 233 | 82% |
| 30,000 | 101 | 592 | 83% |
| 45,000 | 1,135 | 3,383 | 84% |
| 60,000 | 1,597 | 4,637 | 83% |

At 15,000 a silent rack gave a worst 5 s of 4.1 s and a longest write of 6.6 s, and was whole after 60 s. The judge never rested: 20 to 45 hosts were aside at a time, and 170 at some time.

**Above 30,000 the wait was not in the hosts.** Their slow calls had a median of 160 ms, while clients waited 1,100. A machine's tunnel is two single threads, and on the generators those had been nearly full.
A generator talks to so many hosts that no two calls share a packet. So one carries about 6,000 activations a second, however many cores it has. We had planned on 12,000, from the run of seventy. What the hosts could have held is not known.

## A seventh: no retirement ended

The same build and machines ran 448 hosts as 15 clusters, with 13.4 million objects. A first try was stopped, since its plan gave one generator 43% of the load. Again two generators were starved, and lost holds.

| | The other three generators |
|---|---|
| Local median; p99, at 12,000; 24,000; 36,000; 48,000 a second, ms | 93, 791; 99, 571; 207, 2,060; 791, 7,651 |
| At 12,000 once warm, with 1% of hosts sick | 52, 272 |
| Worst 5 s of an add; a live retirement; a dark one | 272; 2,425; 6,226 |
| Three racks killed: worst 5 s; longest write; whole again | 2,376; 4,456; 39 s |

All objects were read back. What it taught was mended before the large run:

| Seen | Done |
|---|---|
| No retirement ended in the play, and all did once the load stopped. Machines that are always noisy held handover at its least share | [That share now grows with time](handover-that-ends.md) |
| 200 verdicts of silence with no fault, each of which copied shards | [A calmer judge](waiting-out-stalls.md) |
| A shard loop woke 670 times a second for 54 activations | [Longer rests](longer-rests.md), raced on 70 hosts |
| Three of five imports gave up on `OVERLOADED`, in their second pass | A batch waits for as long as others get through. The load's import no longer has a second pass |

The races of Java's options on 70 hosts showed nothing. Stolen time was 3%, 12% and 7% in the three runs, and the waits followed it. A fourth did not start from a moved release. Only a race that switches within one run, as the rests' did, survives that noise.

## The whole target: a quarter of the load

The build was `86174056`, with all of the above and without warming. 3,010 hosts in 60 racks and clusters of 84 to 448 shared 215 machines, and 40 of six cores offered the load.
The median machine had 5% of its time stolen, and nine had over a quarter. No generator is left out here. The group formed in 46 s, and took 90 million objects in 216 s.

    plan --hosts 3010 --unit 14 --least 2 --retiring deu kor zaf --objects 90002010 --threads 2 --sample 5040
    play ramp --rate 100000 --warmup 40 --seconds 80 --at={20:rate=1.6x,40:rate=2.2x,60:rate=2.8x}
    play full --rate 400000 --held-in ramp --held-p99 600 --warmup 15 --seconds 315

| Offered, a second | Served | Local median; p99, ms | p99 of all | Refused | The median machine |
|---|---|---|---|---|---|
| 100,000 | All | 102; 897 | 1,208 | 0.02% | 79% busy |
| 160,000 | 159,000 | 110; 856 | 1,221 | 0.03% | 78% |
| 220,000 | 218,000 | 136; 1,638 | 2,105 | 0.15% | 80% |
| 280,000 | 272,000 | 200; a refusal | A refusal | 1.2% | 83% |

So the events came at 100,000. [Scale](../docs/scale.md) has their table. The add's own cluster is not in it; the machines' CPU for an activation was 11.5 ms, the least free disk 2.7 GiB, and 123,324 sampled calls kept every promise.

- **The ramp was too early.** Its first step had three times the p99 of the same rate three minutes later. The optimizing compilers took 30% of the hosts' CPU then. Fourteen processes on a machine each compile everything, and a longer warm-up was beyond the budget. So 100,000 is a low reading of what holds.
- **One cluster gave way first.** Nine in ten of the ramp's refusals were in `sgp`, whose 84 hosts were 94% busy. Eight clusters kept a p99 under 650 ms even at 280,000. A small cluster keeps as much of the directory as a large one, which is a likely cause, but was not shown.
- **Most of the cost is fixed.** A host's shard thread took 0.12 of a core at 100,000, and 0.15 at 280,000. Of the calls at 100,000, a quarter are the saves of objects that are held throughout.
- **The added cluster was slow for minutes.** It is not among those that stayed, so the table hides it. Its machines were 97% busy, and its p99 was 3.6 to 6 s.
- **The live retirement took 239 s.** Eleven lists were unfinished after 20 s, and still after 90. The other two retirements ended only after the play, by 181 and 164 s.
- **Three killed racks were the worst event.** Their clusters' hosts [lost their leases again and again](bugs/hosts/killed-rack-costs-leases.md), for 10, 20 and 41 s, and 481,000 activations were refused. No game server lost an object by it. The script's polls of repair gave no figure. The leaders' logs have one cluster whole after 64 s, and the other two not by the play's end at 65.
- 70 to 130 hosts were aside at a time, of which 31 had been made sick.

Against 0.4.0's [run of 3,003 hosts](region-and-dense-target.md#wide-leases-gave-way), this had ten times the data and six times the load, on 1.6 times the cores. That one refused 20% when steady, and lost 144,096 holds.

**The dense run was not made.** This one leaves a larger question, and the budget allowed one.

## The largest cluster again

| Question | Why one machine cannot answer it | Size |
|---|---|---|
| Do [bounded complaints](bugs/hosts/killed-rack-costs-leases.md) end the outage after a killed rack? The build without them runs on the same machines | The cause is inferred from a model whose costs were chosen. 32 cores hold half that cluster, with no tunnel | 448 hosts on 32 machines of eight cores |
| What share of 60,000 activations a second do those hosts hold, when the generators are not the limit? | Likewise | The same, with twelve generators of four cores |
| That run still lost every lease once. Does a higher priority for the control thread keep them? | The cause is the wait for a core beside thirteen other hosts and a tunnel | The same servers, and five generators |

Both answers are yes, with a stall left. [The bug's entry](bugs/hosts/killed-rack-costs-leases.md) has the four runs, which took 111 core-hours. The ramp is from the first two, each on hosts that had run for two minutes:

| Offered a second | Local median; p99 of the median 5 s, ms: before | With bounded complaints | The machines' CPU for an activation, ms |
|---|---|---|---|
| 15,000 | 52; 216 | 44; 188 | 11.7 |
| 30,000 | 62; 250 | 52; 218 | 5.9 |
| 45,000 | 66; 270 | 72; 455 | 4.0 |
| 60,000 | 91; 578 | 74; 426 | 3.0 |

So the hosts hold their whole share, and the first run's seconds of waiting were its generators'. The machines were 66 to 73% busy at every rate.
