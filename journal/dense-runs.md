# Dense runs

The question: can 280 hosts of four cores carry the whole target? Each would have 320,000 objects and 1,430 activations a second, ten times the design's share.
So many machines are dear, so `bench/scale` was run at that density on ten and then twice on sixty. [Scale](../docs/scale.md#a-fifth-of-the-target-on-60-hosts) has the last run's table.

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

The next things to try, in this order:

1. No verdict of slowness while a cluster imports, sheds or has a backlog of copies. Most verdicts in the first run were "stopped answering", which no budget limits; why those hosts stood still is not traced.
2. Repair before new claims, once shards are down to one copy.
3. Less garbage on disk, so that a host's files fit in its memory.
4. Cheaper standby copies. One cluster with a tenth of the data and no standbys [carried twice this rate](shard-loops.md#a-second-loop-on-four-cores-loses).

## Views that stay mixed

With the usual settings a change reaches every host in a tenth of a second, so only a partition keeps views mixed. `cut` parts one cluster from the rest while its game servers still reach both sides.
It grants under the old view until its standing ends, 20 s after the cut. So the two views both grant for less time than they are mixed.

The first script healed 27 s after the cut, and kept views mixed for only 11 to 21 s. Among 15 clusters, a change that was asked a second after the cut took 7 to 17 s to be decided, against 1.4 to 1.8 otherwise.
