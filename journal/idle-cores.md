# Using a small host's idle cores

## The problem

Below eight cores a host has one shard loop. [At full size](where-the-time-goes.md#the-shard-loop-is-always-running-or-waiting-for-a-core) that was always running or waiting for a core, while 28% of the machine idled.

## Options

| | What it takes |
|---|---|
| **One loop** | Nothing. The clients' sockets, large turns' sends and the disk already have threads |
| Two loops | A new default. Old folders keep their count, and the limits that [each loop keeps](shard-loops.md) would double on every small host |
| One loop with less to do | [A patch](../experiments/idle-cores/README.md): another thread has the links' sockets, and the disk's has the parity. No format changes |

The rest of the store cannot simply move. Replication reads and changes its index in the same task.

## On one machine

Three hosts of b6750a8d had four EPYC cores each, and the generator two. Their folders were in memory, and every answer was checked. Other work shared the machine, and each row is one run.
A cell is the local median and p99 in ms, and then the packets for an activation.

| Offered a second | 8,000 | 16,000 | 20,000 | 24,000 | 28,000 to 30,000 | Highest at a p99 of 150 ms |
|---|---|---|---|---|---|---|
| One loop | 2.6; 9; 10 | 9.4; 94; 3.5 | | Served 20,200 | Served 17,800 | 16,000 |
| Again, with a starved generator | | 142; 1,580; 1.0 | 30; 139; 1.6 | Served 19,000 | Served 9,400 | 20,000 |
| Two loops | 1.8; 6; 23 | 3.2; 13; 8.2 | | 5.5; 75; 4.3 | 4.8; 34; 4.1 | **30,000** |
| Sockets on the clients' thread | 2.0; 6; 16 | 3.5; 15; 6.3 | 24; 151; 2.2 | 20; 60; 2.5 | 46; 118; 1.8 | 28,000 |
| Again | | 3.0; 53; 6.6 | 37; 137; 1.5 | 162; 631; 1.0 | Served 22,700 | 20,000 |
| On a thread of their own | 2.1; 7; 15 | 4.8; 123; 4.9 | 15; 78; 3.1 | 24; 66; 2.9 | 30; 77; 2.2 | 28,000 |

Two loops served 41,000 flat out, where the generator was full. One loop used 1.5 of its four cores at any rate, and two used 2.6.
The patch's two parts were not timed apart. Three hosts have too few peers for the [sender](sender-thread.md), so the patch gains more here than it would in a larger cluster.

**Both rivals buy their shorter waits with packets.** A loop that has time makes smaller turns. On the target a packet costs about 70 µs of tunnel, so at 16,000 a second:

| µs for an activation | Hosts | Tunnel, by count | Together |
|---|---|---|---|
| One loop | 280 | 240 | 520 |
| Sockets on the clients' thread | 315 | 440 | 760 |
| Two loops | 483 | 580 | 1,060 |

## On thirty machines

[Two loops lost there](dense-cluster-race.md#before-any-work-on-speed-one-loop-or-two), except at 100,000 a second and in an import. A repair's p99 was 1,507 ms against 172.
The count above was wrong about why: packets did not grow, and stayed near 20,000 a second for a host. Each loop waited longer for a core instead, and flushes grew by a quarter.

**So one loop stays.** Those idle cores are not free to use: each hand-off to a sleeping thread waits 60 to 130 µs. The patch adds two to every message, and was not raced there.
On machines with a real network, `--loops 2` may well win as it did above. That has not been run.

## What else the loop could shed

In two regions of three hosts on six cores, the loop's time was the store's (a fifth), the kernel's (a fifth), records' (a tenth) and replication's (8%), and the rest was spread thinly.
Outside the store, the sockets and the signatures, no method had much over 1%. The standbys' and the directory's requests took 4% together. Nothing was changed for those.

The profile puts 4 to 8% in `BootClock.nanos`. That is [the known false lead](cost-of-0-5-0s-fixes.md): the clock's own call has about 0.2%.
