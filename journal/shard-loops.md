# Several shard loops in a host

## The problem

One thread runs all of a host's shards, so a host gains little beyond two cores. The goal is four times the cycles on 12 cores as on two.
[A patch](../experiments/shard-loops/README.md) comes near that. It is not in the product.

## The design

A shard's loop is its index modulo its host's K, which the roster has. Each loop has its own `Ports`, `Messenger`, `WorkScheduler`, log and object service, and reaches
[control](control-thread.md) as the one loop does today. The commit machine, the batches and the store do not change.

| Question | Option | |
|---|---|---|
| How a message finds its loop | Every packet through one thread | That thread would again carry all bytes. Not built |
| | A port for each loop | The first patch. A game server connected to each, and all hosts needed the same K |
| | **An address for each loop, `host:port#2`, behind one port** | A link's hello names the loop. Forwarded calls, cluster requests and a backup's musters take a loop for a host, and needed no change |
| How a game server's call finds it | **Its connection's thread hashes the id** | Routes still name hosts, so no client changes |
| An older folder | **It keeps one loop** | The first loop's files have today's names. To change K, drain the host |

## Tests

With one to four loops on each host, and pauses that stall a single loop, 230 seeds passed on an earlier base, and 100 with up to three loops on this one. It has not been timed. Six real hosts of two loops kept every promise in one run of 49,000 calls, with two kills, a stop and six backups.
The scripted fault tests, the audit and an upgrade have not run with it.

## Figures

These are of the first patch, whose first loop also ran control. A quiet EPYC machine of 32 cores, 128,000 objects, 15 s of warm-up and 10 s measured, with the load on the other cores. CPU includes the compiler, which had not
finished. One loop had 4,000 cycles in flight, three had 6,000, and six 12,000. No run had a wrong answer or a refusal.

| Hosts, each with | Loops | Runs | Cycles a second | Cores used | µs a cycle | Activation p99, ms |
|---|---|---|---|---|---|---|
| One, 2 cores | 1 | 3 | 38,000 to 42,200 | 1.2 to 1.3 | 29 to 32 | 57 to 467 |
| One, 12 cores | 1 | 1 | 52,900 | 1.5 | 28 | 47 |
| One, 12 cores | 6 | 3 | **120,200 to 144,900** | 6.4 to 6.5 | 45 to 53 | **1,065 to 1,417** |
| Three, 6 cores | 1 | 1 | 61,300 | 4.3 | 71 | 30 |
| Three, 6 cores | 3 | 1 | 89,700 | 9.5 | 106 | 24 |

That is 3.1 to 3.6 times in each pair of runs, so **the goal is missed**, and a cycle costs half as much again. Six loops used only half of the cores.
Neither that nor their p99 was traced. The first guess is that the first loop, which also runs control, falls behind while the others wait for it; then control needs a thread of its own.

## A second loop on four cores loses

After [sixty dense hosts](dense-runs.md) refused calls with their shards' thread 0.8 busy, a second loop seemed the cure. That guess was wrong.
Eighteen virtual machines of four cores ran the patch on `730e6368`, once with two loops and then once with one. They had 30,000 objects a host, all `survive: rack`, and each rate lasted 15 s.

| Activations a second, a host | Local p99 of the median 5 s, ms: one loop | Two | Machines' CPU for an activation, ms: one | Two |
|---|---|---|---|---|
| 1,000 | 57 | 109 | 2.35 | 2.64 |
| 1,670 | 82 | 77 | 1.46 | 1.47 |
| 2,330 | 54 | 147 | 0.94 | 1.11 |
| 3,000 | 64 | 124 | 0.72 | 0.87 |

Both refused under 0.02% at every rate, and kept every promise in 250,000 sampled calls. Two loops halve each batch, and sent 11 to 28% more packets, which is what such machines pay for.
One loop carried twice the dense target's rate while 0.58 busy. So what limits a dense host is not the count of calls. It has ten times the data, standbys in other clusters, and had uneven primaries.

## What it lacks

| Part | Needed |
|---|---|
| K | It is a Java property, and travels as a tag. It needs a default by the cores, a field on the roster, and a folder format that older releases refuse |
| Hosts of 0.3.1 | They cannot read a loop's address. K must stay 1 until the whole group is upgraded |
| Disk room | Each loop reserves room, keeps its store's reserve, tells the leader of its disk, and copies at the whole throttle, as if it were alone |
| Memory | The heap is split evenly, but a host's few dozen replicas are not, so one loop is full early |
| The first loop | It takes all HTTP calls, imports, posts and looks, and passes them on over the loopback |
| `history erase` | Refused, as it would purge one log only |
| A restarted peer | A loop may keep a dead link to its earlier process, and report the new one as gone |
