# Judging a host by what its peers see

## The problem

A host was replaced only once a batch was 500 ms late. On 40 machines, one host that sent 20 ms late, had a slow disk or stood
still for 0.2 s in each second made the p99 7 to 14 times worse, and was never moved. One with a very slow disk was moved and
readmitted four times in 20 s, because its probe asked an idle store to sync, which takes no time.

## Choices

These were settled by reasoning.

| Question | Chosen | Against |
|---|---|---|
| What is the evidence? | The answers to replication's own batches | Probes between all hosts cost an idle cluster wake-ups and syncs. A host's word on itself misses a slow network |
| What is late? | Late beside the same witness's other peers | A fixed limit is wrong on one kind of machine or another, and fires everywhere under load. Comparing also silences a sick witness, to which all look alike |
| What is counted? | One timed batch at a time, by rank | With every batch counted, one pause is a dozen late answers at a high load |
| What does a verdict do? | It only makes the host dear to the planner | Calling it unusable refuses writes where there is no substitute, so the judge could not afford to be quick |
| Who knows? | The controller's log | Kept on the leader alone, it would be forgotten just when a sick leader hands over |
| Do heartbeats go? | No: they alone find a dead host in an idle cluster, and they admit hosts | |

It replaced the link's count of late ticks, the test of a host's own disk before complaining, the count of accused hosts,
the disputes and the blame.

## Figures

`bench/run --quick --only sick-`: 15 hosts on one 32-core machine, 2,000 activations a second, one run each, with logging added.
This was the first version, before the changes of the next section, and before routes were pushed to clients. Times are in ms from the fault.

| Fault | Verdict | Placed | Terms issued | All open | p99 from 2 s on, times steady | Worst 5 s, times steady |
|---|---|---|---|---|---|---|
| Sends 20 ms late | 390 | 409 | 421 | 491 | 0.7 | 3.4 |
| The same, the leader | 310 | 356 | 678 | 751 | 0.5 | 4.7 |
| Stands still 0.2 s in each second | 190 | 216 | 231 | 289 | 0.6 | 2.9 |
| Killed, from its connections' breaking | 7 | 37 | 52 | 133 | 0.7 | 1.1 |
| A rack goes silent | 185 | 220 | 249 | 344 | 0.7 | |
| The leader's rack does; elected at 209 | 261 | 331 | 357 | 428 | 0.9 | |

Ratios are below one because the calm period came first, when the hosts were still compiling. One of 15 hosts touches a fifth of the calls,
so a worst 5 s of twice steady would need it gone in 250 ms. At 40 hosts the same share of a window allows 650 ms.

## What was wrong at first

- **It was far too eager on noisy machines.** On 40 virtual machines with a calm p99 of 25 ms, hosts were set aside at 1.0 to 1.9 times
  the limit, and were well again at once. Each new leader was set aside within 0.8 s for the work of taking office, and handed over: seven elections
  in 20 s. The simulator, where computing is free, could not show this. A charge must now last for 2 s divided by the fourth power of its severity,
  a new leader has four times the allowance and keeps its office for 10 s, and a relapse costs four times the probation.
- **A second such run, before that change, showed what the false alarms have in common.** It had 45 of them and 20 elections in five minutes. On two cores the leader always stands out, mostly by 1.0 to 1.5 times
  the limit, and a few machines sit at 1.0 to 1.2 for good. A host that really sent 20 ms late looked no worse, and took 3 s to go. So nothing under 1.2 convicts, a mildly slow leader keeps its office, and four
  late answers in a row weigh more than four scattered ones.
- **The usual time was taken from all peers.** When every disk slowed at once, peers that were seldom asked still showed 2 ms. Only the half that were timed last count now.
- **Timing only grants** left a cluster that was overloaded by writes with no usual time at all, and four healthy hosts were set aside. Each kind of batch now has its own.
- **The Raft library's transfer of leadership** waits a whole heartbeat if any entry is uncommitted, which is the 260 ms in the second row. It also stopped the host in one seed of
  400, when the heir ceased to be a voter meanwhile. The leader now sends the invitation itself.
- **A probe's total wait for the disk** made a starved host's disk look slow. It now reports the second longest of four syncs.
- **Voters that stand 20 ms apart**, not 40, made one seeded election take 505 ms. Only the first one's wait was cut, to 15 ms.

## Replaying real answers

The judge above still set machines aside in calm, and took 0.3 to 0.5 s over a slow one. To stop guessing, a build that moved nobody wrote down every batch's answer:
15 million on 40 virtual machines (a preload, then 200 s at 5,320 activations a second with seven faults), and 70 s of a lab of 15 hosts on eight cores. About fifty rules were replayed on both.

**Most of the "healthy" machines were not.** The median answer was 4.3 ms. One machine's was 17, with a p99 of 117, and three more were two to four times slower for minutes. With nobody moved the calm p99 was 56 ms,
where earlier runs that moved such machines had 32 to 49. Those verdicts are right. The needless ones are on the other 36.

| Rule | Verdict on 15 hosts, ms: late; disk; starved | On 40: late; disk; starved | Of the 36, once warm | Hosts, during the preload |
|---|---|---|---|---|
| Before: 4 of the last 16 answers, weighed by the leader (as it ran) | 286; 390; 538 | Not timed | 0 | 5 |
| Late time, summed to 120 ms | 170; 166; 158 | Over 1,200; 298; 306 to 381 | 0 | Over 20 |
| Late answers by the cube of their severity, over 6 ms and twice the median | 147; 207; 159 | 550 to 725; 580; 314 to 472 | 0 | 13 |
| The same, with the median taken over all batches, and a limit that grows with its square | 147; 207; 159 | 550 to 719; 590; 346 to 522 | 0 | 2 |
| The same, with two answers enough at 2.9 times the limit | 106; 125; 107 | 515 to 719; 389; 230 to 387 | 2 | 3 |
| **The same, with two enough only at four times** | 147; 125; 108 | 550 to 719; 389; 285 to 396 | 0 | 2 |

The last two hosts of the preload were its slowest by far. One host of the 36 was convicted by every rule in the first seconds of the load, when it really was seven times slower for half a second.
The replay leaves out the leader's part, and a host's grace.

- **Summing late time was a wrong guess.** It convicts for two long pauses, which a cold process has all the time. Counting answers that were sent one after another does not.
- **A median of the timed batches alone is too low under load,** since quick peers are timed more often.
- **Three seeds seemed to set a host aside though all disks were slow.** They were not all slow: the simulator's operators add hosts with quick disks, and "others take 2 ms" was true.
- **Probation was too easy on noisy machines.** In a run of 160 hosts, one that sent 20 ms late throughout passed five times, as its slowest answers were within the noise. The medians are now compared too.
  And in a cluster with room for one verdict, two slow machines took it from each other every few seconds.
- **The office made leaders sick.** With a tenth of 40 two-core hosts sick in turn, changing terms made each leader 40 to 130 ms late, and it handed over: twelve elections in four minutes. A leader that has just been
  changing terms now only loses its shards.

### The result on real hosts

One run of each, on commit 67b3678c. The 40 machines ran the standard workload at 5,320 activations a second; the leader's faults and the tenth were dealt by `lab slow`.
Calm was 33 ms in the first 70 s, and 26 to 31 between the faults.

| Fault, on 40 machines | Verdict, ms | p99 of the median 5 s, and of the worst |
|---|---|---|
| Busy loops starve a machine | 350 | 32, 34 |
| The leader sends 20 ms late | 310, and it hands over | 30, 40 |
| The leader runs 5 ms in each 50 | 210; it was busy, and kept its office | 30, 36 |
| Some host pauses for 0.1 s, twice a second | | 56, 62 |
| A tenth are sick, each for 5 s | 150 to 320 | 51, 69, with 1,945 copies in 20 s of what returning hosts had missed |

In the calm 70 s three hosts were set aside, each for being five to ten times slower than the rest. Two did so again later. The third was back in 3 s, and that move was needless.
One second of the calm had a p99 of 373 ms, on one of the two load generators only.

In the simulator, `NoisyHostsTest` ran 40 hosts for an hour at 1,600 activations a second, with uneven and drifting answer times, pauses of up to 0.1 s and disk hiccups. No term changed.

On 15 hosts that shared eight cores, at 1,000 a second, verdicts took 148 ms for late sends, 135 for a slow disk, 188 for stalls and 122 for starving. The worst 5 s were 56, 73, 86 and 35 ms, against
17 to 36 in calm. There one host is in a fifth of the shards, so the verdict and the change of terms together use up the 250 ms that a p99 allows.

## What it cannot do

A judge needs 0.1 to 0.2 s of evidence, so it hides nothing shorter, and with a new sick host every 1.25 s among 40 just over 1% of calls meet one that is not yet judged.
In the simulator that p99 went from 77 ms to 34 and 37 (two seeds), against 2 in calm.
[Stand-ins](stand-ins.md) hide those, at a price that was not paid.

After a verdict the leader's thread is what is left to cut. When a rack of 8 in 40 two-core machines went silent, all eight were judged in the same millisecond and the first table was planned
33 ms later, but each further table followed only after 120 ms, behind the terms of the one before. Planning all tables in one turn was not tried.
