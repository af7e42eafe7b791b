# The performance of release 0.2

The manual's page as that release had it. [Performance](../docs/performance.md) has today's figures.

```sh
bench/run --quick --json        # the first four rows of Goals; about 12 minutes on the machine below
bench/run --only cycles,etcd    # chosen sections; --help lists them, and the default is all
bench/run --only cycles --tree ../older-checkout
```

It needs Linux, Python 3.11 and 20 GB of disk. Each host is a real process with real sockets and syncs.
[`tenure load`](../docs/load.md) checks every answer, and `tenure check` the whole history of one object in a
hundred. No answer was wrong in any run. [Scale](../docs/scale.md) has the runs on many machines.

The figures are of commit `e388642`, with `--quick` timings. The product has changed since only where a disk is near
a `freedisk` bound. They are from two virtual machines that ran nothing else: 32 AMD EPYC cores, 126 GiB and **one disk
for all hosts**. A figure with a range is the median of three runs; any other is **one run**. No run was left out.

- † is from 22 cores of a third such machine, **busy with other work** (a load average of 14 to 51).
- ‡ is of the earlier commit `ef5e6da`.

## Goals

| | Section | Goal | Measured | |
|---|---|---|---|---|
| Cycles per core against etcd | `cycles,etcd` | 10 times | 12.8 (11.7 to 13.2) | Met; but see the slow run below |
| Local p99 at half load, against the floor | `latency` | 2 times | 10.9 (10.4 to 20.0): 8.5 ms against 0.78 | **Missed** |
| p99 of free objects, against asking every cluster | `regions,ask-all` | 0.5 | 0.49†: 207 ms against 422. On a quiet machine 0.54‡ | **Missed** on a quiet machine |
| Local p99 in the worst 5 s of a change | `change` | 1.2 times | Add 0.85 (0.78 to 0.86), retire 2.3 (2.0 to 3.4) | Met for an add, **missed** for a retirement |
| Cycles per core against SOFAJRaft | `cycles,jraft` | 2 times | 1.5 (1.2 to 1.9) | **Missed** |
| Served when offered 2.5 times the greatest load | `overload` | 80% | 71% of 39,800 a second | **Missed** |
| Normal again after that | `overload` | 5 s | 1 s; no owner evicted | Met |
| A new name, against the farthest round trip | `regions` | Under 1 | 0.73†; 0.92 in the worst region | Met, by medians |
| Roaming, beyond its trips to the old home and standbys | `regions` | The nearest directory copy | See [Regions](#regions) | Met at `4e95559`, but for its commits |
| Memory for an idle replica | `memory` | 100 B | 68 B†, and as much for a name's directory entry | Met |
| Retiring a reachable cluster, until a grant | `change` | 1 s | 0.50 s (0.50 to 0.51) | Met |
| Retiring a dark cluster, until a grant | `outage` | 23 s | 22.7 s | Met |
| Others' local p99 in that outage | `outage` | 1.2 times | Dark 1.4, retired 2.7, from 8.6 ms | **Missed** |

## What stands in the way

The experiments are of earlier commits, and mostly single runs. The journal has their methods.

| Miss | Shown | Not shown |
|---|---|---|
| [Local p99](speed-tail.md#the-ladder) | The protocol's hops and syncs alone (`bare`) miss the goal too: at the same load their p99 is 2.9 ms (2.7 to 3.2), or 3.5 to 3.9 times the floor. Collections are worth about 1 ms of Tenure's, and sweeps and chores as much | About 3 ms remains with none of those and no disk. `bare` is a yardstick, and no proof that another design must miss |
| [Asking every cluster](finding-a-roamer.md) | On this workload the round trips alone give 0.54 | The 0.49 is probably the busy machine slowing the rival, whose p99 was 354 ms‡ on a quiet one |
| [Retirement](pacing-handover.md#one-cause-at-a-time) | The heir's p99 about doubles, and that takes both the retirement and the players who arrive: either alone left it near steady. Cold code adds to it | Which part of an arrival's look-up, handover and move is to blame. One run with a rehearsal and a heap touched first gave 1.15, but no run with the defaults has met the goal |
| [A dark cluster](pacing-handover.md#one-cause-at-a-time) | The rise is in the second of the cut, and a lab command that changes nothing raises that second as much | A cut made without that command |
| [SOFAJRaft](speed-cycles.md#removing-the-causes) | That peer has no store and one group. An unsafe build with no store gave 1.7 times, and with 24 shards too, 2.1 | |
| [Overload](speed-overload.md#following-the-slow-seconds) | Two runs of earlier code served about 36,000 a second, which was 94% and 129% of the greatest loads that they found | Why this run served only 28,200 |
| [Repair](repair-at-peak.md) | Held to a 25th of the thread, copying left the p99 much as it was, on a noisy machine, but was too slow | The cause of the worst seconds at the shipped pace |

## Against earlier versions

Each pair alternated on one machine, under the same benchmark code.

| | Release 0.1.0 (`c69bad9`) | Now | |
|---|---|---|---|
| Cycles per core-second | 15,300 (15,100 to 17,100) | 20,400 (15,100 to 22,200) | A third more, but one run was no better |
| Cycles a second | 54,400 (50,200 to 60,500) | 90,800 (65,500 to 98,900) | 67% more |
| Activation p99, flat out, ms | 79 (68 to 102) | 43 (40 to 56) | 46% less |
| Greatest standard load, activations a second | 29,400 (26,600 to 32,500) | 36,000 (36,000 to 39,800) | 22% more |
| Local median at half of its own, ms | 5.7 (4.7 to 6.4) | 2.1 (1.9 to 2.6) | 64% less |
| Local p99 there, ms | 28.9 (16.6 to 31.7) | 8.5 (8.0 to 16.1) | 71% less |

The slow run's 15,100 would be only 8.7 times etcd's figure from the other machine. Its cause is not known, though
[neighbours that use much memory](speed-cycles.md#the-slow-runs) can do more than that. The release has given
up to 19,400 on other machines of this kind, so the size of the gain per core is uncertain.

| | [`baseline`](baseline.md) (`8a03295`) | Now | |
|---|---|---|---|
| Cycles per core-second | 19,500 (19,200 to 20,900) | 21,000 (20,100 to 23,000) | 8% more, but **the ranges overlap** |
| Cycles a second | 62,100 (61,100 to 66,600) | 95,200 (90,600 to 104,500) | 53% more, on 42% more CPU |
| Activation p99, flat out, ms | 37 (36 to 39) | 42 (41 to 42) | **13% worse** |

The floor is two loopback round trips and a synced append, with three writers. The search for the greatest
load moves in steps of 11%. `baseline` needs the benchmark of `1f6e8e9` or later.

## Cycles

A cycle is activate, write 1 KiB, release. Three servers have four cores each and 128,000 objects. All of
their CPU time counts, compaction included. [The peers](../bench/peers/README.md) wait for two syncs of
three, and Tenure for all. The goals' ratios set each run of a peer against the run of Tenure that followed it.

| | Cycles per core-second | Cycles a second | Activation p99, flat out |
|---|---|---|---|
| Tenure | 21,000 (20,100 to 23,000) | 90,600 to 104,500 | 41 to 42 ms |
| etcd 3.5 | 1,740 (1,570 to 1,790) | 9,800 to 11,200 | 85 to 96 ms |
| SOFAJRaft with no store | 14,200 (11,900 to 16,400) | 65,600 to 80,800 | 46 to 107 ms |
| Tenure† | 21,600 | 97,000 | 44 ms |
| With TLS† (`tls`) | 18,100 | 84,000 | 50 ms |

The variants below are all of `ef5e6da`, on 22 shared cores. Compare them only with each other.

| ‡ | Cycles per core-second | Cycles a second | Activation p99, flat out |
|---|---|---|---|
| Tenure | 22,800 (22,400 to 25,200) | 92,000 to 106,300 | 106 to 121 ms |
| Without the clients' thread (`one-thread`) | 23,700 (21,300 to 28,100) | 73,600 to 95,700 | 128 to 150 ms |
| With TLS (`tls`) | 19,300 | 83,000 | 135 ms |
| Ten times the objects (`many-objects`) | 24,300 | 65,500 | 105 ms |
| States of 64 B (`states`) | 41,100 | 172,700 | 55 ms |
| 16 KiB | 11,100 | 42,400 | 10 ms |
| 256 KiB | 800 | 2,140 | 20 ms |
| 4 MiB | 35 | 64 | 131 ms |
| etcd, SOFAJRaft, many objects a call (`batched-peers`) | 5,700; 40,400 | 23,500; 109,700 | 111; 19 ms |

## Regions

Fourteen regions of three hosts, with Azure's round trips. The 42 processes use 14 to 18 cores, so local
waits say little here, least of all on the busy machine. In ms:

| | Activations a second | | Local | Roaming | New name | Minted escrow | Take-over | Write | All free |
|---|---|---|---|---|---|---|---|---|---|
| Busy machine† | 1,370 | Median | 7.3 | 162 | 208 | 50 | 8.3 | 7.3 | 7.8 |
| | | p99 | 45 | 438 | 342 | 156 | 15 | 136 | 207 |
| Quiet machine‡ | 2,000 | Median | 3.6 | 149 | 204 | 42 | 3.8 | 3.7 | 3.8 |
| | | p99 | 14 | 360 | 338 | 134 | 6.2 | 129 | 193 |
| `regions-survive`‡, on 22 shared cores | 1,370 | Median | 3.4 | 226 | 241 | 41 | 4.2 | 41 | 3.6 |
| | | p99 | 17 | 573 | 463 | 135 | 6.2 | 135 | 291 |

In `regions-survive` both classes are `survive: cluster`.

Without `--quick`, `regions` also takes objects between all 182 pairs of regions. In
[the run](finding-a-roamer.md#on-real-hosts) recorded at `4e95559`, a move took a median of at most
9 ms beyond its allowed trips, or 15 ms for an escrow. It commits twice, and an escrow's four times. Minting a
`rack` object met its goal of costing a local activation, 4.0 ms against 4.1, when last measured before the release.

## Changes

Five clusters and a spare, of three hosts each, at 3,000 activations a second. Times count from the
operator's request. No owner was evicted. The steady p99 was 8.5 to 9.9 ms, and with no change at all the worst
5 s was 1.07 to 1.17 times that. The retired cluster's players go to its heir, and in so small a group every
directory slot changes hands. The handover ended after 49 s in all three runs, with about 14,000 records inherited;
the load ran for the first 45. A dark cluster's ended after 28 s, with 1,000.

## Placement and repair

| | Section | Goal | Measured | |
|---|---|---|---|---|
| Placements a second, 3,000 hosts in 60 racks | `placer` | 140,000 | 361,000†; 340† with five replicas and tangled rules | Met, but for tangled rules |
| Greatest load over the mean | `placer` | 1.05 | 1.008 | Met |
| Replicas moved over the minimum | `placer` | 1.05 | 1.00 losing three racks, 0.98 adding them | Met |
| Longest write when a rack is killed | `rack-killed` | 1 s | 0.61 s† | Met |
| When it goes silent | `rack-silent` | 2 s | 1.91 s | Just met |
| Local p99 during repair | `rack-killed` | 1.5 times | 1.6†, from 6.7 ms; the copying took 1 s | **Missed** |
| The same, rebuilding a million objects at 80% of the greatest load | `repair-at-peak` | 1.5 times | **86**†: 2.1 s, from 25 ms; the copying took 47 s | **Missed** |
| Hosts pushed over a threshold, with frozen readings | `frozen-readings` | None | None† | Met here, but [not at scale](../docs/scale.md) |

The rack is one of four, with two hosts and the controller's leader, at 8,000 activations a second (5,500 on the busy
machine). `repair-at-peak` ran at 40,300. In none of the three was anything refused or an owner evicted.
[Half of the silent case](blaming-a-host.md) is the election's timeout. How much of the 86 is the busy
machine's is not known: [an earlier run](repair-at-peak.md#figures), at half of that rate and with the data in memory, gave 4.9.

Killing one host of four at the greatest load† (`host-at-peak`) refused nothing. The longest cycle took
0.40 s. From 99,600 cycles a second, the worst second had 63,700 while it was down and 53,300 after its
return. It restarted in 3.4 s and caught up in 2.1 s.

## Interfaces

`clients` is of `c9ba2db`, on a further quiet machine, where it alternated with `3c4fd6c`. Each figure is the median of three runs.

| `clients` | Cycles a second | Median cycle | p99 | Median cycle at `3c4fd6c` |
|---|---|---|---|---|
| Java, asynchronous, 1,000 at once | 68,200 (62,400 to 72,200) | 14 ms | 27 ms | 15 ms |
| Java, blocking, 1,000 virtual threads | 65,300 (60,800 to 66,500) | 15 ms | 27 ms | 18 ms |
| Java, asynchronous, one at a time | 430 (410 to 480) | 2.2 ms | 7.7 ms | 2.3 ms |
| Java, blocking, one at a time | 430 | 2.2 ms | 5.2 ms | 2.4 ms |
| One hot object, 16 game servers | 470 (450 to 470) | 32 ms | 66 ms | 41 ms |
| HTTP, one at a time | | 3.4 ms | 9.9 ms | 3.5 ms |
| HTTP, 4 MiB | | 113 ms | 134 ms | 131 ms |

The commands are **slower than at `ef5e6da`**. Those two runs were on shared machines and did not alternate, so the cause is not known.

| `commands`†, on 200,000 objects of 1 KiB | | Earlier‡ |
|---|---|---|
| `import` through one host, verified | 10,400 objects a second | 14,200 |
| `export`; `object list` | 56,700; 63,100 a second | 84,900; 77,700 |
| `status`, `config show`, `config history`, `class list`, `class apply --dry-run`, `object show`, `repair status` | 0.5 to 0.7 s each | 0.3 to 0.5 s |
| Restarting the whole cluster from its disks | 3.6 s | 2.5 s |

## Idle hosts

The goals are 1% of a core and 200 MiB. [Scale](scale-of-0.2.md#idle-hosts) has the figures, which are of earlier commits.
Ordinary hosts meet both. So does a small cluster's leader, at 0.68% and 187 MiB (`3c4fd6c`), once
[Java has compiled its code](idle-hosts.md#the-14-was-warming-up). A leader of 1,000 hosts **misses** the first, at 12.5% (`e9e9a19`):
[its cost follows its exchanges](a-thousand-hosts.md#figures), most of which renew leases.
