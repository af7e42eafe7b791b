# A whole region and the dense target, on real machines

## The questions

One machine of 32 cores cannot answer these. Its hosts share one disk and one scheduler, its packets cost a tenth of a tunnel's, and it holds a thirtieth of the dense target's cores.

| Run | Question | Smallest size that answers it |
|---|---|---|
| Sizing | What does an activation cost a load generator and a dense host behind a tunnel, and how fast do those disks take an import? That sets how many machines the large runs need, and for how long | 10 hosts and 2 generators, of four cores |
| Quarter | The sizing run collapsed in its dense shape. Was that its clusters of three or four hosts, two to a machine, or the product? | 60 hosts in eight clusters, and 12 generators |
| Races | Does the [pulse](pulse.md) cost activations anything when each host has its own disk? Does a [second shard loop](shard-loops.md) raise what a host of four cores carries, when its tunnel takes one of them? | 18 hosts and 4 generators |
| Quarter again | It gave way too. Does it hold with even primaries, cold reads off the shards' thread, and no quota after a stall? | The same 72 machines |
| Region | Among 214 machines some are always slow. Does the region now come to rest, and what are its p99 and its repair, in turn with release 0.3.1? | 214 hosts of three cores, and their generators |
| Dense | Do 280 hosts carry 90 million objects and 400,000 activations a second through adds, retirements, lost racks and a launch? What gives way first? | 280 hosts of four cores, and their generators |

## The first four runs

[Dense runs](dense-runs.md) has the sizing and both quarters. The races kept the [pulse](pulse.md#on-separate-machines), and [ruled out a second loop](shard-loops.md#a-second-loop-on-four-cores-loses) for hosts of four cores.
Together they took 190 core-hours. The two large runs were put off.

**The region waited** until one machine had no more to teach. Both of its benchmarks still failed on `730e6368`, in one run each on a contended machine:

| | Measured | What was still ours to mend |
|---|---|---|
| Twenty hosts, of which some are always slow | 0.3% of shards short, but a p99 of 34 ms against 8.1 in calm | The cause is not known |
| 214 hosts against 15 | A p99 of 403 ms against 6.1, with the cores and the one disk full | 145 packets for an activation, against 59 |

**The dense target waited** for remedies to what broke a fifth of it. Its hosts would have the same load and data, and the quarter's largest clusters fared worst, so more machines would only repeat the failure.

## The questions for the last four

| Run | Question | Why nothing smaller answers it |
|---|---|---|
| A fifth, for the third time: 60 hosts | Do hosts keep their copies and their disk bounds under overload now? What share of the load holds? Do retirements end, so that every object can be read with those clusters off? | It gave way at this size and not on one machine. It also tries the script, at a fifth of the price |
| Dense: 280 hosts | Are 90 million objects and 400,000 activations a second carried together? Does a host cost more in a cluster of 42 than of 17? How long does retiring 6.5 million live objects take? | These are the target's own numbers |
| Wide: 3,003 hosts, 11 to a machine | How soon does a change reach every host under load? How much load do the same cores carry when few calls share a packet or a flush? Do clusters of 450 ride out a rack's loss? | One machine holds 1,000 idle hosts, and carries no load on them |
| Region: 214 hosts | Does it come to rest, and what are its p99 and its repair, in turn with 0.3.1? | The trouble is that some of 214 separate machines are always slow |

Starting 336 machines takes about 100 core-hours, so the last three use one set, and each gives back those that the next does not need.

- **A ramp chooses the rate.** Both earlier fifths played every event on hosts that were already overloaded, so no event could be judged by itself. Now the events come at the greatest rate that held in a ramp, and both are reported.
- **No machine waits for a command.** The generators tell each other through objects when they are ready. The first then waits until no shard is short, and names the start.
- **Leaving slow machines out helps only a little.** In the second fifth, the worst machine lost 58% of its time in the first minute and 8% in the last, while another went from 8% to 39%. So a check drops only those that are worst at the start.

**Asking for the status could unseat a leader.** Each machine's `lab up` polled `/v1/status`, and each call had every leader count all its shards on the thread that renews leases.
A hundred callers for 10 s, on three hosts with 12,288 shards, stalled that thread for 6.9 s, and cost a lease and two elections. With callers sharing one count, it was 1.5 s and none.
That is one run each, on a busy machine with the first compiler tier only. What is left was not profiled, and `/v1/repair` still counts for each call. Now only the founding machine polls.

**One more race.** On the third fifth, serving threads took about 1,000 turns a second at any load, and waited a quarter of the time for a core, of which the tunnel had one.
Does sending only every 2, 4 or 8 ms cut packets enough to shorten waits? One machine has no tunnel, so 17 hosts take each interval in turn, for 12 s at a time.

## Dense: the slowest hosts set the limit

`90641ab7` ran on 276 hosts and 52 generators; eight machines were left out for stolen time. It had no ramp, and every event came at 400,000 a second. [Its table](#the-fifth-and-the-dense-run-against-their-goals) is below.

| | Steady | Add | Live retirement | Dark one | Mixed views | Three racks | Launch | After it |
|---|---|---|---|---|---|---|---|---|
| Thousands served a second | 396 | 395 | 379 | 363 | 374 | 355 | 546 | 395 |
| Median local activation, ms | 66 | 62 | 87 | 93 | 75 | 86 | 866 | 59 |
| Median write, ms | 147 | 131 | 180 | 197 | 172 | 164 | 197 | 139 |

**The group had room, and a few hosts did not.** When steady, 20 hosts shed 83% of all calls that were shed, and 149 shed next to none. In the launch the same hosts served 38% more.
The worst two had their usual share of primaries, and served 2,900 and 4,500 calls a second, where their clusters' medians were 8,800 and 7,400. Their threads were about as busy.
Stolen time was the first guess, and was wrong: 4% on the worst thirty, and 3% on the rest. Slower processors are the likely cause, but were not measured. Twelve of those thirty also had a busy control thread, as voters do, against 15% of the rest.

Primaries are shared out equally, whatever a host's speed. Taking all of them from a slow host [overloaded the others](dense-runs.md#a-third-sixty-copies-kept-and-a-restless-judge), so a busy cluster no longer does that: this run had two demotions.
What lies between is untried: moving a few at a time, from a host that sheds calls to one that has room. Hosts were still set aside 30 times before the play and 68 times in it.

**A retirement is mostly the directory.** The heir had 6.3 million of the live cluster's records within 80 s. That cluster shipped 27 million directory entries meanwhile, and was safe only after 201 s.

The generators were part of the tail. Their lag had a p99 of 123 ms in the median steady second, and of 5.8 s in the worst second of the live retirement.
The median host's files grew from 8.7 to 13.7 GiB in the 345 s, and were still growing.

## Wide: leases gave way

3,003 hosts ran on 273 of the same machines, in clusters of 66 to 451, with heaps of 512 MiB. They had the first compiler tier only, since we expected eleven second-tier compilers to take a machine for minutes. That choice was not raced.

| Try | |
|---|---|
| `90641ab7` | The group did not form in three minutes: [surveys starved the leaders](bugs/hosts/surveys-starve-leaders.md) |
| With that fix, and up to 5,120 shards in a class | It formed in 75 s. But one `/v1/repair` took 0.8 to over 3 s of a control thread, and the 21 generators that polled it cost leases. It was given no load |
| With 1,024 shards | It formed in a minute, and imported 9 million objects in another; one sender was refused and began again. The play was planned at 24,000 a second, with no ramp |

Six generators could not activate their long-held objects before the start, so about 17,000 a second were offered. Before any change, 13,800 were served. [The table](#the-wide-run-in-figures) is below.

- **Hosts logged a lost lease 60,868 times,** in the ends of their logs alone. 783 were set aside at some time, with 581 such verdicts before the play.
- The median machine was 77% busy, at 58 ms for an activation, against 1.8 in the dense run. The median host took 0.17 of a core, 374 MiB and 326 descriptors. The busiest control thread took 0.71 of a core.
- When steady, the clusters of 132 hosts or fewer had a p99 of 170 to 330 ms, but for one whose machines were 94% busy, and the spare. Nearly all refusals were in clusters of 220 to 451.
- Two clusters' game servers lost their sessions, and 122,519 holds with them. The other lost holds followed clusters' losses of standing.
- Gossip itself was quick: 99% of hosts had three of the changes within 0.41 to 0.51 s, though the fourth took 30 s. Why the last hosts took so long was not traced.
- The retired clusters were safe after 131 to 152 s. The launch was served at 22,700 a second. Too few polls were answered to follow the shards.
- Reading back failed on 11 generators of 21, nearly all for want of leases, and then on 8. Those passed when started 9 s apart.

The run does not say how much of this is crowding, the slow compiler tier or the script's own polling, and how much a cluster of 451 would suffer on machines of its own.
The rehearsals, on 99 and 110 hosts, refused nothing in the clusters that stayed. One of them did show a voter's control thread at 0.21 of a core. Give voters machines of their own next time, and begin with a ramp.

## The region was not run

This release's region waits as before, because its two benchmarks on one machine have not been shown to pass.

Release 0.3.1 was started on 214 machines between the first two tries above, before that was known. **That run is void.** Its `lab up` polls the status from every machine, and on 143 of them it never saw every shard open.
After three minutes those gave up and ended their hosts, about 50 s into the play. In the first 40 s, under that polling, it served 28,500 a second at a p99 of 94 ms and 4.7 ms of CPU each.
Then owners lost 336,510 holds. No answer was wrong.

## The fifth and the dense run, against their goals

Each run had a spare cluster, Azure's round trips, frozen disk readings and 1% of its hosts sick. The events followed each other within six minutes. **Bold** misses the goal.

| | Goal | A fifth, `99a6a0f7` | Dense, `90641ab7` |
|---|---|---|---|
| Hosts; clusters | | 60; 8 | 276; 15 |
| Objects | | 19.3 million | 90 million |
| Activations a second offered | | 34,300 | 400,000 |
| Importing and verifying | 180 s | 143 | 163 |
| Steady: refused | 0.01% | None | **1.2%** |
| Local p99; that of all free activations | | 61 ms; 202 | **A refusal**; the median was 66 ms |
| Shards short of a copy | 1% | None | 0.7% |
| The machines' CPU for an activation | | 3.6 ms | 1.8 |
| A change reaches every host, from the first | 0.5 s | 0.12 | 0.19 |
| Worst 5 s of an add; a live retirement; a dark one | 1.5 times steady | 1.05; **2.3**; **47** | **1.1; 3.7; 6.5% refused** |
| Calls for an activation then, over steady | No storm | 1.0 | 1.05 |
| The live one is safe to switch off | 90 s | **184**, for 0.5 million objects | **201**, for 6.5 million |
| Views mixed with no second owner | 23 s | 39 | 39 |
| Racks killed: the longest write | 1 s | **1.1** (two racks) | **6.6** (three) |
| Every replica is rebuilt | 60 s | **61** | **96% in 105**; 56 shards had one copy for 4 s |
| Launch at 2.5 times full load: served a second | The steady load | 127,000 | 546,000 |
| Normal again | 5 s | 2 | **Still refusing** |
| Least free disk | 2 GiB | 11 | 5.2 |
| Holds lost; promises broken in sampled calls | None | None in 162,429 | None in 218,268 |
| Read back, with three retired clusters off | All | All | All |

The fifth ran at 40% of its share, since at 60% its p99 was about a second. In the dense run, 20 hosts shed 83% of the calls that were shed: a slower host leads as many shards as any other.

## The wide run, in figures

Eleven hosts shared each machine, with Java's first compiler tier only, and 9 million objects. Two tries never reached the load, as [status calls starved hosts](bugs/hosts/surveys-starve-leaders.md).
The third was `90641ab7` with that fix, and 1,024 shards in place of up to 5,120. Six of 21 generators could not start in time; the rest offered 17,000 activations a second.

| | Measured |
|---|---|
| Steady | **20% refused**. Large clusters' hosts kept losing their leases |
| Four changes were accepted after | **17 to 46 s** |
| They reached half the hosts; all | 0.14 s at most; **30 to 132 s** |
| Three racks killed | **Writes timed out**; repair was not measured |
| Holds lost where clusters stayed | **144,096**, which breaks `NO_EVICTION` |
| Every other promise | Held, in 47,116 calls |
| Read back, with three retired clusters off | All, in **three tries** |
