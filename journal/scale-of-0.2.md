# Scale, as measured for release 0.2.0

Today's figures are in [Scale](../docs/scale.md).

Tenure has held 90 million objects at 250,000 activations a second on 270 real hosts, has run as
3,000 real hosts at 8,000 a second, and as one cluster of 1,000. No answer was wrong. It has **not** sustained its
goal of 400,000, nor had the full load and the full host count at once. The two largest runs are of earlier
code, and in both, owners lost objects with a rack. A smaller repeat on the present code lost none, but a nearly
full disk **still passed its threshold**.

Every figure is from one run, and all but those under [Simulated](#simulated) are of real processes. A p99 is of
local activations over 5 s, and a refusal counts as 60 s.

| Goal | At the largest size | On later code, smaller |
|---|---|---|
| 400,000 activations a second | Missed: 250,000 ([270 hosts](#full-data), `c5261cc`) | Not repeated |
| A burst of 1,000,000 a second; normal in 10 s | Missed: 11 s (the same) | Not repeated |
| A change everywhere in 0.5 s, settled in 1.5 s | Met: 0.35 and 0.71 s ([3,000 hosts](#full-host-count), `ef5e6da`) | 0.09 and 0.27 s ([28 hosts](#a-rack-at-peak), `e388642`) |
| Others' p99 in a change, 1.2 times | Met for an add; 1.5 and 2.2 times in retirements (270 hosts) | Met in one of the three that stayed (28 hosts) |
| The same, and no promise broken, with views mixed for 20 s | No wrong answer; p99 met only for an add ([18 hosts](#views-that-stay-mixed), `e388642`) | |
| Racks lost: writes resume in 2 s, rebuilt in 120 s, no threshold passed | All missed: 2.3 s, 223 s, 373 MiB past (270 hosts) | 1.5 s; 121 s; 231 MiB past (28 hosts) |
| An idle host: 1% of a core, 200 MiB | Met by the median; the worst used 19% and 441 MiB (3,000 hosts) | [Met by all but a large cluster's leader](#idle-hosts) |
| The controller keeps up with 1,000 hosts; gossip with 10,000 | Met ([1,000 hosts](#one-cluster-of-1000), `e9e9a19`); met in the simulator (`e388642`) | |

## The largest runs

| | Full data | Full host count |
|---|---|---|
| Commit | `c5261cc` | `ef5e6da` |
| Machines for hosts; for the load | 135; 24 | 150; 9 |
| Hosts | 270, in clusters of 12 to 40 | 3,000, in clusters of 60 to 500 |
| Java | A 5 GiB heap | A 512 MiB heap, and the first compiler tier only |
| Objects; activations a second | 90 million; 250,000 | 400,000; 8,000 |
| The median and the busiest machine | 68% and 84% busy | 45% and 74% |
| `check`, which found no violation | 499,166 calls, of one object in 2,000 | 71,627 calls, of one in 100 |

Both have 14 clusters and a spare, 60 racks, Azure's round trips, frozen disk readings, and the
[standard workload](../docs/load.md) with states an eighth of the size. Each machine is virtual, has 4 cores and
16 GiB, and serves one rack. Hosts are told of two processors, so they have no second thread for clients.
The network is tunnelled, which takes about 1.3 of a busy machine's cores and 1 to 3 ms a round trip.
Processors differ in speed by up to twice. `check` held the clusters that stayed to `NO_EVICTION`, but
its samples showed none of the losses below, which are `load`'s counts of every object. That rule did not
yet count an object given up after an unanswered write.

### Full data

![Throughput and local p99 through each event](scale.png)

The three largest clusters lost a rack each at 320 s, and were overloaded from then on. So the
retirements are judged on the nine others that stayed. Their steady p99 was 122 ms, and 268 ms at worst.

| | Goal | Measured | |
|---|---|---|---|
| Sustained | 400,000/s for five minutes | 250,000/s, with 0.02% refused. Offered 400,000, it served 375,000 and shed the rest | Missed |
| Its p99 | 1.5 times that of 42 hosts at the same load for each core | 297 ms against 43. By cluster, 35 to 264 ms, and 1.6 s in the largest | Missed |
| Burst | 1,000,000/s for 40 s; normal in 10 s | 59% were granted, some after seconds of retries. No owner lost its session, and the nine were normal in 11 s | Just missed |
| Add a cluster | p99 1.2 times steady | 108 ms | Met |
| Retire a live one | The same | 186 ms, 1.5 times | Missed |
| Retire a dark one | The same | 272 ms, 2.2 times | Missed |
| Three racks killed: writes resume | 2 s | The slowest of 2,784 sampled writes took 2.3 s | Just missed |
| Their replicas are rebuilt | 13.5 million in 120 s | About 21 million, and the directory's. Two clusters took 93 s and the third 223 s, with the minute's wait for the hosts to return | Missed in one |
| No host passes its disk threshold | None | Three machines were filled to 307 MiB above it. Two stayed clear, by 96 and 2 MiB; one passed it by 373 MiB | Missed |

- **The repair hurt more than the loss.** While it copied, the three clusters refused up to 36,000
  activations a second. In the largest, 70,000 writes went unanswered, and their owners lost the objects.
- **Handover is slow.** The live cluster's heir took about 4,000 records a second of its 1.7 million.
  Neither retirement had finished when the run ended. The dark cluster's `survive: rack` objects stayed stranded.
- Creating the objects took ten minutes, at up to 215,000 names a second. The hosts ended with 975 GiB on disk.

### Full host count

The steady p99 was 17 ms. The worst was 379 ms, before any event.

| | Goal | Measured | |
|---|---|---|---|
| A change is on every host | 0.5 s | 0.25, 0.32 and 0.35 s | Met |
| Every host knows it settled | 1.5 s | 0.71 s twice; 22 s with a cluster dark, which waits out its standing | Met |
| The same with 5% of packets lost, and no load | 3 s | On 2,760 hosts in 0.48 s, and settled in 1.6 s | Met |
| Add; retire a live one; retire a dark one | p99 1.2 times steady | 58, 63 and 89 ms | Missed |
| Those evict no owner elsewhere | None | None | Met |
| Three racks killed (180 hosts): writes resume | 2 s | A p99 of 2.1 s in two clusters. In the third, see below | Missed |
| An idle host | 1% of a core, 200 MiB | Median 0.55% and 141 MiB; the worst 19% and 441 MiB | Missed by the busiest |

In the cluster of 420, the controller lost its leader 1.7 s after the rack, though that host lived. The next
leader marked 59 healthy hosts down as well. Some shards were unavailable for 25 s, the slowest sampled write took
15 s, and owners lost 105 objects. Later changes are untried at this size
on many machines.

Spread times count from the first host, by clocks that agree within tens of milliseconds. Idle costs were
read 20 s after the group served, with no objects.

### How costs grew

The last two columns are the runs above. The others were made on the way to the first of them.

| Hosts | 42 | 68 | 270 | 3,000 |
|---|---|---|---|---|
| Machines of 4 cores | 21 | 34 | 135 | 150 |
| The largest cluster | 3 | 17 | 40 | 500 |
| Objects | 1.5 million | 6 million | 90 million | 400,000 |
| Activations a second | 39,000 | 70,000 | 250,000 | 8,000 |
| The median machine is busy | 65% | 66% | 68% | 45% |
| Steady p99 | 43 ms | | 297 ms | 17 ms |
| Hosts' CPU for an activation, with its writes and release | 0.65 ms | 0.55 ms | 0.64 ms | 22 ms |
| Memory of the median host; the first three start with a 2 GiB heap | 1.5 GiB | 1.7 GiB | 2.0 GiB | 150 MiB |
| Its open sockets and files; the most on any host | 123; 178 | 183; 235 | 538; 850 | 154; 1,323 |

The cost of an activation did not grow with the group or the data, but the p99 did: every shard waits for
all its members, so a large cluster waits for its slowest machine. At 3,000 hosts each has under three
activations a second, and no two commits share a message or a sync.

## A rack at peak

`e388642`: 28 hosts in four clusters, on 14 machines like those above and three for the load. There were 6.65 million
objects and 18,700 activations a second, so each host of the largest cluster had what one had under Full data: 330,000
and 930. That cluster lost one of its five racks, with readings frozen and one machine filled to 307 MiB above its
threshold. A live cluster was retired 250 s later. The steady p99 was 64 ms.

| | Measured | Under Full data |
|---|---|---|
| Activations refused, with the rack and its repair | None | Up to 36,000 a second |
| Writes unanswered; holds lost in clusters that stayed | None; none | 70,000; their objects |
| The slowest of 2,223 sampled writes at the loss | 1.5 s; of all writes in the run, 1.7 s | 2.3 s |
| That cluster's p99 from then until the retirement | 77 ms at the median; 1.4 s at the loss, and 1.8 s at worst | Refusals |
| Rebuilt, with the minute's wait | 121 s, for about 2 million replicas and the directory's 4 million | 93 to 223 s |
| The nearly full machine | **231 MiB past its threshold** | 373 MiB past |
| The heir takes the records | 1.0 million in about 98 s, or 10,000 a second | 4,000 a second |
| The retirement is finished | **Not in 260 s**: 18 of 20 lists were left, mostly the directory's | Not within the run |
| Activations refused in it | 28, of the retired cluster's players | |
| The worst p99 in it, against the steady one | 49 ms against 54 in a bystander; 403 against 29 in the heir; 1.1 s against 69 where the rack was lost | |

- **The threshold.** Two hosts shared that disk. It was past the threshold from 18 to 49 s after the loss, before
  the lost rack's replicas were copied, and twice more for about 10 s. Replicas were still moving when the run ended: 2,900
  copies in its last 260 s. No space came back for 54 s, which is how a slow sweep looks. A sweep now
  [hurries near the bound](stale-disk-readings.md#a-sweep-that-took-its-time); that is tested only in the simulator.
- `check` found no violation in 314,981 calls, of one object in 200. That leaves out the holds still open
  when the measuring ended, which lapsed because the hosts were stopped before the load had released them.

## Partitions and power loss

42 hosts of `e388642` on 14 machines, at 1,000 activations a second, with every call recorded. A power loss
dropped all unsynced writes. In under a minute: one machine was cut off, another lost power and restarted, three were cut off one
way, three lost power together (all of one cluster, and parts of others), and then all 14 did.

| Check | Result |
|---|---|
| The disks' raw bytes, before the last restart | Of 43,181 inventories written, each had its last acknowledged version, or a later one, in three racks |
| Activating every preloaded inventory | Done 16 s after the last hosts were started |
| `check`, with those reads | 656,441 calls on 47,512 objects, and no violation |

## One cluster of 1,000

`bench/run --only large-cluster --dir /dev/shm` starts as many hosts as one machine holds, with no load, and
kills the leader's rack, one of eight. This is `e9e9a19` on 32 cores and 126 GiB, of which it used 74. The voters
have four of the cores. Hosts have the first compiler tier only, and the serial collector.

| | |
|---|---|
| A new leader | 0.14 s |
| Every shard available | 5.3 s |
| Healthy hosts marked down or replaced; leases lost | None; none |
| CPU time meanwhile: the busiest host; the median one | 4.0 s; 0.13 s |
| While the cluster first opened its shards | 5 hosts were marked down, and 278 leases lost |

The 5.3 s is mostly 875 hosts taking turns on 28 cores, and it
[follows the hosts on a core](a-thousand-hosts.md#what-the-11-s-were). The leader's 4.0 s would be the next limit.

## Idle hosts

| Cluster | Commit | The leader | Another voter | The median host |
|---|---|---|---|---|
| 4 hosts, in their 11th minute | `3c4fd6c` | 0.68% of a core, 187 MiB | 0.45%, 165 MiB | 0.35%, 153 MiB (the fourth) |
| 160, first compiler tier only, in their third minute | `50c9317` | **4.1%**, 190 MiB | 0.75%, 158 to 183 MiB | 0.28%, 155 MiB |
| 1,000, as above | `e9e9a19` | **12.5%**, 165 MiB | 1.0%, 125 MiB | 0.20%, 123 MiB |

A small cluster's leader uses up to 1.6% in its first minutes, while Java compiles. A large one's cost follows its
beats and leases: with 2.5 times as many, `3c4fd6c` used 29% at 1,000 hosts. An ordinary host of the 160 had 30 sockets and files open.

## Views that stay mixed

`bench/run --only mixed-views` adds a cluster and retires a live one, with gossip on a 60 s timer alone. Leases are
160 s, since a renewal brings the configuration too. Even so, a host fetches it at the first errand from a later one, and
a retirement sends errands to all. So a second run forbids that fetch, by [a patch](../experiments/timer-alone/README.md).

`e388642`: 18 hosts in six clusters on six cores, at 560 activations a second, with every call checked, where the
section takes one object in a hundred.

| | As it is | With the patch |
|---|---|---|
| Add: views mixed for; hosts behind after 20 s | 31 s; 2 | 37 s; 8 |
| Retire: the same | 0.3 s; none | 36 s; 12 |
| Wrong answers | None, in 732,415 calls | None, in 730,501 |
| Owners evicted where clusters stayed | None | 148 gave up escrows after unanswered writes, which breaks `NO_EVICTION` |
| Activations refused there | None | 342; none was local |
| Their worst p99 over the steady one: add; retire | 1.07; **8.7** times 8.3 ms | **1.9**; **5.7** times 16 ms |

With the patch, a standby that is behind refuses an escrow's writes. The heir is among the clusters that stayed, and all
share the six cores with the handover; with no change at all, the worst p99 was 1.3 and 1.9 times the steady one.

## Simulated

Messages and syncs take time in these figures, and computing does not, so they show that the protocols
scale but not that a leader keeps up. They are of `e388642`.

`tenure simulate --scenario add-cluster --shards 1024 --hosts N`

| | On every host | Known settled | Takes, on 4 cores with a 31 GiB heap |
|---|---|---|---|
| 3,000 hosts | 0.12 s | 0.32 s | 2 minutes |
| The same with `--loss 5` | 0.12 s | 0.63 s | 2 minutes |
| `--clusters 3`, so 1,000 hosts in each | 0.04 s | 0.10 s | 2 minutes |
| 10,000 hosts | 0.12 s | 0.33 s | 10 minutes |
