# Dense runs

The question: can 280 hosts of four cores carry the whole target? Each would have 320,000 objects and 1,430 activations a second, ten times the design's share.
So many machines are dear, so `bench/scale` was run at that density on ten and then three times on sixty, before [the whole](region-and-dense-target.md).

## One cluster promised too much

Ten hosts of `8cc6c97f` had 30,000 objects each, with both classes `survive: rack`. Each rate lasted 15 s, and nothing was refused.

| Activations a second for a host | 300 | 600 | 900 | 1,500 | 2,400 |
|---|---|---|---|---|---|
| Local p99 of the median 5 s, ms | 34 | 73 | 87 | 57 | 85 |
| The median host's serving thread, cores | 0.34 | 0.39 | 0.48 | 0.54 | 0.60 |
| The machines' CPU for an activation, ms | 5.8 | 3.1 | 2.3 | 1.35 | 0.83 |

In a group, with standby copies and all the data, that thread took 0.73 cores at 1,250.

## Ten machines: the script's own fault

Twenty hosts in six nearly equal clusters refused 6% when steady, and no handover ended. Much of that was the shape. The spare had 15% of the load, where the target's has 1.6%.
Three clusters of six retired onto one of three hosts, which filled its disk. A small run must keep the large one's proportions, and `plan --retiring` now gives heirs hosts for both.

That heir's growth was also taken for the only one. The next run showed the median host's disk nearly doubling.

## Sixty machines: what gave way

`ed9f8273` imported 19.3 million objects in 192 s. When steady it served 75,000 of 82,000 activations a second, at 1.65 ms of the machines' CPU each, and no shard was short. In the launch it served 68,000.
No retirement or repair ended. Every promise held in 166,809 sampled calls, and afterwards every object was read back in 147 s, with the retired clusters still on.

| | |
|---|---|
| Uneven primaries | The largest cluster had nine tenths of the steady refusals. The judge had moved primaries off 8 of its 17 hosts during the import, and two minutes later its hosts served from 1,100 to 13,400 calls a second. Ten of the next cluster's eleven served 8,100 each, and shed next to nothing. `settle` now waits for them to come back |
| Slow machines | Most other refusals came from one host, whose hypervisor kept a quarter of its time |
| One serving thread | It was full while the machines were 63% busy. Repair and handover had only their floors, and neither ended |
| Disk | The median host's files grew from 9.6 to 18 GB in five minutes, past its 16 GiB of memory. Reading files already took a tenth of the serving thread at the start |

One of the twelve load machines could not activate its last long-held objects once the others had begun, and missed the run. So the spare and the live retired cluster had no players.

## Sixty again: more served, and fewer copies

`1ccb8d39` had four remedies, which were not run apart: [no quota after a stall](standing-queues.md), primaries that come back while replicas move, cold reads on other threads, and 12% of a busy thread for handover.
It also [sets a slow host aside at once](lodged-grants.md) again, where the first build only demoted it. The machines were others, and one lost over half of its time to its hypervisor.

| | First run | Second |
|---|---|---|
| Steady: served a second; refused | 75,000; 8.2% | 85,500; 0.25%, at a p99 of 7 s |
| The live retirement is safe | Not in 355 s | 102 s |
| Served in the launch | 68,300 | 84,800 |
| Hosts set aside before the run began | 10 times | 44 times |
| Shards short when steady | None | 4.6% |
| Shards with one complete copy, at worst | 1,997 | **6,675** |
| Least free disk, against a bound of 2,048 MiB | 2,242 | **1,304** |

So the rate improved and the margin of safety got worse. The judge set hosts aside 62 more times in 430 s, each verdict left shards to be copied, and copying gets 4% of a thread that sheds calls, or 25% for a lone copy.
That feeds itself. After the launch the p99 of writes reached the client's timeout. `settle` let the run begin with 2,200 shards short.

| Event | Goal | Measured | |
|---|---|---|---|
| Importing and verifying the objects | 180 s | 205 s | **Missed** |
| Steady, with a sick host | Under 0.01% refused | 0.25% refused, and a p99 of 7 s. It was 12 s in the largest cluster, and 40 to 98 ms in the four smallest | **Missed** |
| Shards short of a copy then | Under 1% | 4.6% | **Missed** |
| The machines' CPU for an activation | | 1.5 ms | |
| A change reaches every host | 0.5 s | 0.13 s at most, from the first host | Met |
| Calls for an activation during a change | No storm | 1.05 times steady at most | Met |
| Waits during a change | 1.5 times steady | 0.8% refused at the add, 4% at the live retirement and 21% at the dark one | **Missed** |
| Retired clusters are safe to switch off | Two minutes | The live one in 102 s; the dark one and one behind a cut, not within the run | **Missed** |
| Views are mixed | No second owner in 23 s | None in 32 s | Met |
| Two racks are killed: the longest write; rebuilt | 1 s; 60 s | 1.9 s; not in 215 s | **Missed** |
| 2.5 times the load, for 30 s | The steady load served; normal in 5 s | 84,800 a second; never. Some writes then failed, and up to 6,675 of 24,576 shards had one complete copy | **Missed** |
| The least free disk | 2,048 MiB | 1,304 MiB | **Missed** |
| Holds lost where clusters stayed; promises broken | None | None; none in 177,686 sampled calls | Met |
| Every object is read back | With the retired clusters off | Not tried. After an earlier run all were there, with those clusters on | Not shown |

The next things to try were, in this order:

1. No verdict of slowness while a cluster imports, sheds or has a backlog of copies. Most verdicts in the first run were "stopped answering", which no budget limits; why those hosts stood still is not traced.
2. Repair before new claims, once shards are down to one copy.
3. Less garbage on disk, so that a host's files fit in its memory.
4. Cheaper standby copies. One cluster with a tenth of the data and no standbys [carried twice this rate](shard-loops.md#a-second-loop-on-four-cores-loses).

## A third sixty: copies kept, and a restless judge

`99a6a0f7` had a [smaller log](dense-log.md), and the first remedies for the judge and for repair. It imported in 143 s. A ramp came first:

| Share of 85,700 a second | 40% | 60% | 80% | 100% |
|---|---|---|---|---|
| Served a second | 34,200 | 51,200 | 66,800 | 84,800 |
| Local p99 of the median 5 s, ms | 161 | 956 | Over 1% refused | 3,908 |
| The median machine is busy | 65% | 69% | 68% | 68% |
| Hosts demoted; set aside, in each 10 s | 6; 2 | 17; 1 | 15; 2 | 12; 2 |

**The long waits followed the verdicts.** At 60% the two clusters with a chain of demotions had a p99 of 1.1 s, and the second largest 58 ms. A demoted host's primaries slowed others, which were demoted in turn: twelve verdicts on seven hosts in 13 s.
Demoting a leader brought an election, and the new leader judged afresh. One cluster of three set each of its hosts aside within 21 s, for answers of 17 to 33 ms, and gave nearly all the refusals.
In the launch, with one verdict, the same hosts served 126,600 a second.

**The machines were as busy at 40% as at 100%.** On four of them at 40%, the serving thread ran for 55 to 62% of the time and waited for a core for 24 to 31%, though a third of the machine was idle.
The tunnel took a whole core. A higher priority for the thread changed nothing, in two trials of 2 s.

The events came at 40%:

| | |
|---|---|
| Steady | A p99 of 61 ms, and 202 for all free activations; nothing refused, and no shard short |
| Worst 5 s of the add; the live retirement; the dark one; mixed views | 65; 143; **2,949**; 224 ms |
| The three could be switched off after | 184, 216 and 226 s, the last two only once the load had ended. Each had millions of directory entries, beside about half a million to a million objects |
| Two racks killed | The longest write took 1.1 s; whole in 61 s, and no shard had only one copy |
| After the launch | Normal in 2 s |
| Least free disk | 11.3 GiB |
| Afterwards | Every promise held in 162,429 calls. With the retired clusters off, all 19.3 million were read in 76 s |

A first report had the files of only six generators of twelve, and showed seven states that nobody had written. Their writes were in the other six.

## Views that stay mixed

With the usual settings a change reaches every host in a tenth of a second, so only a partition keeps views mixed. `cut` parts one cluster from the rest while its game servers still reach both sides.
It grants under the old view until its standing ends, 20 s after the cut. So the two views both grant for less time than they are mixed.

The first script healed 27 s after the cut, and kept views mixed for only 11 to 21 s. Among 15 clusters, a change that was asked a second after the cut took 7 to 17 s to be decided, against 1.4 to 1.8 otherwise.
