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

## What was run

[Dense runs](dense-runs.md) has the sizing and both quarters. The races kept the [pulse](pulse.md#on-separate-machines), and [ruled out a second loop](shard-loops.md#a-second-loop-on-four-cores-loses) for hosts of four cores.
Together they took 190 core-hours. The two large runs, at about 300 and 550, were not made.

**The region waits** until one machine has no more to teach. Both of its benchmarks still failed on `730e6368`, in one run each on a contended machine:

| | Measured | What is still ours to mend |
|---|---|---|
| Twenty hosts, of which some are always slow | 0.3% of shards short, but a p99 of 34 ms against 8.1 in calm | The cause is not known |
| 214 hosts against 15 | A p99 of 403 ms against 6.1, with the cores and the one disk full | 145 packets for an activation, against 59 |

**The dense target waits** until a fifth of it holds. Its hosts would have the same load and data, and the quarter's largest clusters fared worst, so more machines would only repeat the failure.
