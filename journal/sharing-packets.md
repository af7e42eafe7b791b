# Sharing packets

Lingering was later [replaced](gathering.md), since writes paid too much for it.

## The problem

Flat out on loopback, a cycle costs 50 µs. At the target's 133 activations a second on each host it costs thirty times
that or more, because nothing is shared: each message has its own packet and wakes a thread whose caches have gone cold.

All figures here are from virtual machines of two cores, one host on each, 20 hosts in five racks, and the standard workload
with both classes `survive: rack`. Their network is a tunnel that runs on the same cores, and they lose up to 18% of
their time to other tenants, so waits are long and two labs can differ by a half. Variants were therefore switched every 3 s
inside one lab. Each figure is the median of four to eight seconds, for one activation with its writes and release.

By a profile of one whole machine at that load, the core's thread had 12% of it, the disk threads 5%, the disk's and the tunnel's
kernel workers 12%, and the tunnel's own process 15%. No Java method had over 0.3%. So only doing fewer things can help.

## The roofline

A player waits only for the grant, which needs three syncs and six messages. If everything else rode along for nothing, that and
the game server's other six messages would be the whole cost.

| For an activation, two writes and a release | Syncs | Messages | Thread sleeps |
|---|---|---|---|
| Nothing shared | 12 | 24 | 68 |
| The floor, with the same calls | 3 | 12 | 21 |

A sync is four sleeps: the disk's thread waits for work, for the write and for the flush, and the core's for the result.

## Ceilings

One lab, before [syncs were shared](shared-syncs.md).

| At 133 a second | Machine, µs | Host process, µs | Sleeps | Flushes | Local p50, ms |
|---|---|---|---|---|---|
| As it was | 7,946 | 2,332 | 47 | 7.9 | 6.3 |
| The core's thread syncs, with no hand-over | 7,357 | 1,893 | 26 | 7.8 | 8.4 |
| Syncs start at least 2 ms apart | 7,179 | 2,148 | 33 | 3.3 | 7.7 |
| Turns start at least 0.5 ms apart | 7,176 | 2,093 | 32 | 5.6 | 8.2 |
| Turns 1 ms apart, and the core syncs | 6,177 | 1,622 | 15 | 3.3 | 12.3 |
| `TCP_QUICKACK` cleared after each read | 7,662 | 2,222 | 47 | 8.0 | 6.0 |

Each way of gathering everything costs the median over 1 ms, for a tenth of the CPU. Syncing on the core's thread would also let a
stuck disk stop renewals. So only what no player waits for may be held back.

## Lingering

A patient batch, or its acknowledgement, stays in its connection until a hurried frame takes it along, or until a deadline that all of a host's
connections share (`host.net.Linger`). Like a shared sync, it waits only while waits pay off. With syncs shared, and about nine peers for each host:

| Deadline | Machine, µs | Host process, µs | Sleeps | TCP segments | Local p50, ms | At 700 a second: p50 | p99 |
|---|---|---|---|---|---|---|---|
| None | 6,446 | 2,124 | 34 | 99 | 5.9 | 20.3 | 57 |
| 2 ms | 5,992 | 2,106 | 33 | 84 | 5.6 | 15.3 | 51 |
| **4 ms** | 5,580 | 2,053 | 30 | 75 | 5.6 | 13.2 | 42 |
| 4 ms, and answers to writes too | 6,029 | 2,186 | 29 | 76 | 5.9 | 13.6 | 41 |
| 8 ms, those answers, and 4 ms for syncs | 5,320 | 1,876 | 27 | 67 | 5.6 | 12.4 | 39 |

Segments include the tunnel's own. Nearly all of the gain is in the tunnel, so a real network will show less, and so will
a host with more peers. The longest waits gain a little more, but could add 20 ms to a write. Holding answers gained nothing, and was dropped.

Wrong guess: that waiting only while it pays would protect callers who wait for each answer. It protects one. Two to eight such writers on three hosts fell out of step, kept
each other company, and took 8 to 12 ms a write in place of 4. So a host now lingers only while six connections or more have had patient frames within 25 ms. The table is from before that rule.

A third of the core's time for sending went to TCP's bare acknowledgements. One cause was in the code: two hosts that dialled each other at once kept
a connection for each direction, so that no data could ever carry one. They now settle on one. That was not measured by itself.

## Fewer peers

With [ties in a fixed order](../experiments/few-peers/README.md), the placer gives each of 40 hosts 4 peers, or 9 with two orders, in place of 31.
A lab with 4 ran beside the one above. At 4 ms it had 63 segments and 5,324 µs of the machine, but the same 2,040 µs in the host's process.

The price is repair. A lost host's shards all have the same few partners, so the same racks are shut to their substitutes, and balancing must
follow. With three orders, losing one host of eight moved 122 replicas where 96 were lost, and a lost rack left 27 on a host where 24 or 25 are even.
Time to recover matters more than a tunnel's CPU, so shards stay scattered.

## As shipped

Commit 4c08ac1, with 15 hosts on one machine of 32 cores and no tunnel; three runs, each with new data. CPU is the hosts' own, less their compilers, and
segments include the game servers'. The same runs of release 0.2.0 were lost to a fault in the script, so these show a cost and no gain.

| For each host | CPU, µs | Sleeps | TCP segments | Local p50, ms | p99 of the median second |
|---|---|---|---|---|---|
| 133 a second | 2,023 to 2,185 | 35 to 36 | 26 | 1.4 to 1.5 | 3.6 to 5.3 |
| The same, with write-and-release | 1,734 to 2,212 | 33 to 36 | 22 | 1.3 to 1.9 | 4.8 to 6.0 |
| 600 a second | 902 to 975 | 5 to 11 | 11 to 15 | 3.4 to 12.5 | 12 to 35 |

Writes pay for it: their median was 6.2 to 6.7 ms at the light load, over four times an activation's.

## What is left

The goals were half of the CPU, and three times the rate at a p99 of 20 ms. These changes reach neither. Some 30 to 35 sleeps remain, against a floor of 21, and
each costs 60 to 70 µs of the host's process here. The next step would be to stop patient frames from waking their receiver at all, which needs a
connection of their own that is polled and not waited on.
