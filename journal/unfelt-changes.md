# Changes that are hardly felt, and that end

[One pacer](headroom.md) has replaced the growing floor here, and [the timetable](handover-timetable.md) that followed it.

## The problem

Once an added cluster took its share of the directory, an add raised the worst 5 s of local p99 to 2.2 to 2.4 times steady. In release 0.2.0,
where it moved nothing, that was about 1. A retirement gave 2.4 to 3.2. And on [240 busy hosts](sending-records-unasked.md#on-240-busy-hosts) no handover ended at all.

## What an add costs

A profile of six single hosts, and [the script](../experiments/change-causes/README.md) with `stalls.patch` on 18 hosts and a quiet machine of 32 cores, showed three things.

| Cause | Seen | Change |
|---|---|---|
| The host that is asked chooses the keepers on its core's thread | About 36 ms of CPU in one task, with six clusters. That cluster's p99 was 67 and 100 ms in that second, against about 20 | The next configuration is worked out on another thread |
| Every shard commits, confirms and sends, however few names it has | The core threads went from 5.7 cores to between 8 and 10, for 4 s. Only a small part of that was inside the steps that the scheduler times | Gentle classes, below |
| Java compiles | From about 1 core to 6 or 7, for 4 s. On six hosts, half of the optimised methods were the added cluster's, which had run nothing yet | A slower start spreads it. The rehearsal now adds a sixth cluster, so that a place passes on |

Syncs and collections hardly grew, and thrown-away code was a small part: about 8 optimised methods a host, beside 100 new ones.

## Gentle classes

The scheduler judged by the thread's lag, and an idle thread has none. But a step's cost is mostly the messages, wake-ups and syncs that follow it at three replicas.

| Option | |
|---|---|
| Charge a step four times its cost | What there was. Up to a fifth of the thread, in steps of which each has its own sync |
| A slow start for all | [What 0.2.0 had](pacing-handover.md). An empty cluster then takes 28 s to retire |
| Steer by the clients' own waits | They vary twofold from run to run with no change at all. Not built |
| **Only the floor while game servers claim objects here, in slices that several steps share** | Chosen. A host that has had no clients for a minute still goes at full speed |

One run each, in this order, before parcels. The figures are the worst 5 s over steady, in the clusters that stay.

| Share at first | Steady, ms | The add | The retirement | Its heir alone |
|---|---|---|---|---|
| 4% | 16.1 | 1.30 | 1.38 | 1.55 |
| As before: a step is charged four times | 7.7 | 2.01 | 2.51 | 3.72 |
| 1.3% | 7.4 | 1.54 | 1.65 | 2.55 |
| 4% | 6.3 | 2.59 | 2.08 | 2.70 |

The first row's steady p99 flatters it. Two more runs, one of them dark, were spoilt by the machine's other tenants.
So 4% was no gain for an add, and a third of it was. Nobody waits for an add, so its class starts at 0.5%, unless a retired cluster's list stands behind it.
A retirement keeps 4%, since 300,000 objects should take 15 s.

## The floor must grow

At first only the ceiling grew with time, and the lag still decided below it. That was a wrong guess: a host of two cores at peak always lags, and stayed at 4%.

One run on 44 virtual machines of two cores, in eight clusters, with 1.32 million objects, 5,850 activations a second and one host sick. It had parcels.

| Event | Median and worst 5 s of p99 in the clusters that stayed, ms | |
|---|---|---|
| Steady | 60, 100 | |
| An add | 53, 68 | The added cluster's own players had 250, 848: its hosts were still compiling |
| A live cluster of six hosts is retired to an heir of three | 63, 285 | Safe to switch off after 74 s, of which its owners used a minute. It was then killed |
| A dark one is retired, and returns after 57 s | 99, 264; then 108, 414 | **12 of 14 lists were open after 112 s** |

Every object was then read back, with the live one off, and no promise was broken. The dark one had kept 12 slots, which all their other keepers must ship.
Clusters of three hosts did that at 1,200 to 1,400 names a second each. Two things were changed for it.

- The floor itself now grows, to a quarter of the thread after 52 s, but not while calls are refused.
- 15% of the entries that the add shipped were undecided, and each took a ballot among all keepers. A decision is told once, and keepers shed it like a claim
  while the objects were loaded. It now counts as an owner's call. That they were shed is inferred from the code, not counted.

With both, one run of `93cafe6d` on 160 hosts, with 21,300 activations a second and two hosts sick:

| Event | Measured |
|---|---|
| An add, with a retirement 25 s later | The worst 5 s were 89 ms, against 169 and 352 in the two phases before. Its lists were finished with the retirement's |
| A live retirement | 116 ms. All but one list were finished after 40 s, and it was safe to switch off after 65 s. The heir, which had just been added, had 100 to 590 ms in each second for 20 s |
| A dark retirement | 189 ms. All that was not stranded was finished after 29 s. It returned after 57 s, and was safe to switch off 15 s later |

Those p99s are of the clusters that no event touched. That leaves out the heir of the live one, and the three largest, two of which had an overloaded load machine. The steady figure varied more than any change moved it, so the run shows
that handover ends, and not that it stays within 1.2 times steady.

## Where it stands

`bench/run --quick --only change,outage,large-retirement` on `ed7edfeb`, with parcels, on a quiet machine of 32 cores. One run each, and the worst 5 s over steady. **The goal of 1.2 is missed in every row.**

| | Before gentle classes and parcels | Now | Steady, ms |
|---|---|---|---|
| An add | 2.2 to 2.4, once 15 | 1.65 | 8.4 |
| A live retirement | 2.4 to 3.2 | 2.9 | 8.4 |
| A dark one | Not run | 3.9 | 8.6 |
| 300,000 objects: the heir; the others | 4.1; 1.5, in 8.3 s | 9.7; 3.8, in 14.7 s | 13 |

So the retirements are no better, and the large one is worse. The next section has one cause of that.
Six single hosts on eight cores gave 1.11 for an add and 1.36 for a retirement, with its heir at 1.95, in one run of `d613fd88`.
With 100,000 objects, or a dark cluster, their seconds were up to about 2.5 times steady, the compilers took up to two cores and the core threads hardly more than before. Other work on the machine spoilt the end of both runs.

## Previews on the core's thread

Release 0.3.1 began to check that a change stops no saves, and its add went from 1.2 to 1.5. A profile by four-second spans showed why: the core threads did only 3% more in an add, but one piece of it
was a plan of every shard, about 20 ms in one task, on one host of every cluster. Each survey also had every leader go through its shards, for about 6 ms, and `--wait` makes five a second.
Both now run on another thread. They were timed only together.

`causes.py 34 12:add 22:retire`, on a quiet machine of 32 cores, in turns. The worst 5 s over steady, in the clusters that stay:

| | Before, `d471c9d6` | After, `83d00fa9` |
|---|---|---|
| Steady, ms | 23, 16, 12 | 12, 13, 13 |
| With no event | 1.25, 1.08, 1.14 | 1.06, 1.19, 1.05 |
| An add | 1.47, 1.27, 1.37 | **1.24, 1.03, 1.11** |
| p99 in its first second, outside the heir, ms | 45, 28, 26 | 19, 16, 16 |
| A live retirement | 1.92, 1.93, 11.6 | 1.77, 1.82, 4.35 |
| Its heir alone | 2.5, 3.1, 20.8 | 2.2, 3.5, 7.7 |

The first two runs before had the most waiting for the machine's processors. An add is now about as good as no event. **A retirement still misses 1.2**, and is no better beyond the noise.
For its 7 s the core threads do a quarter more, and the heir's half more; the compilers take 5 to 8 cores where they took 2 or 3; and a second's longest pause is often 15 to 28 ms where it was 4.
Most of its bad seconds have such a pause, but not all. Why the pauses grow was not traced.

## A retired cluster stays gentle

At first a host was gentle for only 2 s after its last claim. So a retired cluster sent as fast as it could to an heir that took its time, and the parcels waited in the heir's heap.
`causes.py 33 12:retire --objects 250000` on 18 hosts and 32 cores, one run each; the first had the most waiting for the machine's processors:

| | Steady, ms | All that stay | The heir | The others | Longest pause, ms | Records through within, s |
|---|---|---|---|---|---|---|
| As it was | 17.7 | 4.45 | 5.46 | 1.59 | 92 | 10 |
| **The retired cluster stays gentle** | 7.6 | 2.06 | 3.38 | 1.92 | 17 | 15 |
| That at half the pace, in lots of 48 KiB | 8.2 | 2.24 | 7.36 | 1.47 | 13 | 20 |
| That at the usual pace, with a touched heap of 1 GiB | 9.9 | 7.77 | 14.71 | 2.62 | 17 | 15 to 20 |

The long collections were gone in all three, so a host now stays gentle for a minute. The trial's ten minutes would have slowed a large handover, which has not been run with either.
**The goal is still missed.** In the last two rows one or two seconds at the heir, of 90 to 285 ms, make the figure, with no long task, sync or pause in them; their cause was not found.
In every run the judge set healthy hosts aside, in three of them one of the heir's. The compilers took 2 to 8 cores throughout, and the heir's core threads two thirds more than before.

## Overload in trouble

[`overload.py`](../experiments/change-causes/README.md) ran twice, with a core for each of four hosts, while the rest of the machine had several times more work than cores. No hold was lost in its six bursts.
The shares mean little, since the greatest load was not steady. In the first run the search found 6,640 a second, and the hosts then served 16,500: undisturbed, 9,100 in the worst second; as an heir, all of it;
with a host killed, 7,100 to 9,800, after a second of 512. They were normal within 3 s each time. The second run took 16,000 as given, and began cold. It was refused calls at half of that, served 63%, 48% and 38% of it, and was not normal within 3 s.

## Compiling before the change

Java optimises a rehearsed method only once every class that it touched in the rehearsal is initialised, which for handover is at the first change. So a trial build initialised all of the host's classes at its start.
One run each, on six single hosts and eight cores of a busy machine:

| | The compilers' core-seconds in the 6 s after an add |
|---|---|
| As it was, in two runs of an earlier build | 5.8 and 6.4 |
| Initialised, with `-XX:+AOTCompileEagerly` | 7.3 |
| And with `-XX:+SkipTier2IfPossible` | 4.7 |

The p99 did not follow, both options are experimental or diagnostic, and every host would compile at its start whether it is ever loaded or not. It was not kept.

## Keepers go by headway

After two minutes the keepers that stay used to ship too, which divided a slow newcomer's pace by five. Waiting an hour instead let a leaver that is cut off hold its list up as long.

| Option | |
|---|---|
| The leaver says when it is stuck | One whose controller has no leader answers gossip, but can say nothing |
| Each keeper's hosts ask the leaver | Thousands of callers for one leader |
| **The leaver raises a count on its card while it gets on** | Chosen. Silence means stuck, whatever the cause. It costs one flood of gossip in 20 s, and none for a shorter handover |

`QuietHandoverTest` has a slow leaver that is left alone for 150 s, and a stuck one that is helped within 90 s.

A shard's new duties also waited for its older pass to end. So a standby that could not reach an heir got no new standbys of its own. Each now has its own sweep.

## What stays apart from the scheduler

Handover's weight and its own timer between shards are gone. Three limits remain elsewhere, since none is about this host's thread: `Arrears` estimates another host's queue,
`layout.Pacer` keeps the operator's limit in bytes, and `MoveBudget` is the planner's, for a whole cluster. `core.work` grew by about 60 lines.
