# Dense runs

The question: can 280 hosts of four cores carry the whole target? Each would have 320,000 objects and 1,430 activations a second, ten times the design's share.
So many machines are dear, so `bench/scale` was run at that density on ten and then on sixty. [Scale](../docs/scale.md#a-fifth-of-the-target-on-60-hosts) has the second run's table.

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

| | |
|---|---|
| Uneven primaries | The largest cluster had nine tenths of the steady refusals. The judge had moved primaries off 8 of its 17 hosts during the import, and two minutes later its hosts served from 1,100 to 13,400 calls a second. Ten of the next cluster's eleven served 8,100 each, and shed next to nothing. `settle` now waits for them to come back |
| Slow machines | Most other refusals came from one host, whose hypervisor kept a quarter of its time |
| One serving thread | It was full while the machines were 63% busy. Repair and handover had only their floors, and neither ended |
| Disk | The median host's files grew from 9.6 to 18 GB in five minutes, past its 16 GiB of memory. Reading files already took a tenth of the serving thread at the start |

One of the twelve load machines could not activate its last long-held objects once the others had begun, and missed the run. So the spare and the live retired cluster had no players.

## Views that stay mixed

With the usual settings a change reaches every host in a tenth of a second, so only a partition keeps views mixed. `cut` parts one cluster from the rest while its game servers still reach both sides.
It grants under the old view until its standing ends, 20 s after the cut. So the two views both grant for less time than they are mixed.

The first script healed 27 s after the cut, and kept views mixed for only 11 to 21 s. Among 15 clusters, a change that was asked a second after the cut took 7 to 17 s to be decided, against 1.4 to 1.8 otherwise.
