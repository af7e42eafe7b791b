# Several shard loops in a host

## The problem

One thread runs all of a host's shards, so a host gains little beyond two cores. The goal is four times the cycles on 12 cores as on two.
[A patch](../experiments/shard-loops/README.md) came near that, and [the product](#finishing-it) now has a finished form. The sections before that are about the patch.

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

## What the patch lacked

| Part | Needed |
|---|---|
| K | It is a Java property, and travels as a tag. It needs a default by the cores, a field on the roster, and a folder format that older releases refuse |
| Hosts of 0.3.1 | They cannot read a loop's address. K must stay 1 until the whole group is upgraded |
| Disk room | Each loop reserves room, keeps its store's reserve, tells the leader of its disk, and copies at the whole throttle, as if it were alone |
| Memory | The heap is split evenly, but a host's few dozen replicas are not, so one loop is full early |
| The first loop | It takes all HTTP calls, imports, posts and looks, and passes them on over the loopback |
| `history erase` | Refused, as it would purge one log only |
| A restarted peer | A loop may keep a dead link to its earlier process, and report the new one as gone |

## Finishing it

A model ran the patch again at 730e6368, with control on its own thread: one host with one replica on a quiet machine, three rounds, of which the first was disturbed.

| Cores; loops | Thousand cycles a second | µs a cycle | Activation p99, ms |
|---|---|---|---|
| 2; 1 | 19, 42, 36 | 61, 26, 31 | 745, 55, 67 |
| 12; 6 | 172, 192, 217 | 41, 35, 34 | 86, 48, 55 |
| 12; 8, with the generator on the parallel collector | 249, 308, 287 | 37, 31, 34 | 33, 42, 38 |

The p99 of a second was gone, and eight loops met the goal. So the count is two thirds of the cores, from eight up. These were the decisions left.

| Question | Chosen | Not chosen |
|---|---|---|
| How a loop is named | A number in `Address` that is no part of its equality. All code about paths, contacts and routes goes on seeing hosts, and only a few places tell loops apart | The patch's `host:port#2`. It needed `host()` wherever addresses are compared, and there is more such code now |
| How the count travels | The tag `#loops`, which no operator can give | A field on the roster. A leader of 0.4.1 would drop it from its snapshots |
| A shard's loop | `(index + index / K) % K` | `index % K`. A host that leads every third shard would use two of six loops |
| Between one host's loops | A `Hop`, with nothing serialized | The loopback |
| Heap | Equal parts for what passes. What is kept counts for all, from sums that each log publishes every second and segment | Equal parts of everything, where one loop is full early. Or loans in chunks, which need a protocol for what is one addition |
| Disk | Each log sees an equal part of what is free, so compactions side by side cannot fill it. Reservations are one shared number. The first loop lends, paces copies and tells the leader | A lender for each loop, which would lend the same room K times |
| Closing a session; a ping | They pass through every loop first | Straight to the first, where a close could overtake its connection's last saves |
| HTTP | A call with an id in its path runs on that object's loop | All through the first loop |

Imports, mints over HTTP, parties and atomic writes over HTTP still begin on the first loop.

**A trap.** A host may come back with another count while a peer still holds its old address. The wrong loop would answer a request for a copy with an empty page, which the asker takes for proof that the
host has none, and it may then give records up. So that loop refuses. A log also stops its host if it is given another loop's replica.

### Changing the count

| Option | |
|---|---|
| Drain the host and empty its folder | A cluster of one host cannot, nor one with no room to spare |
| A fixed number of logs, dealt among the threads | A small host would flush many logs, and 0.4.1's folders have one |
| Move replicas between the logs in place | It needs no room, but cannot turn back when it meets damage halfway |
| **Write a second set of logs, and switch with one small file** | It needs room for the objects twice, on the disk and in the heap. The old set is only read, so any refusal or kill leaves it whole |

It runs only when `--loops` asks, since a host with 50 GB would otherwise be down for minutes at an ordinary restart. So an upgraded folder keeps its one loop until then. It refuses a log that is torn or
damaged, because a host draws consequences from that at its start, and the copy would hide it. The boot memory marks the old logs, so that a snapshot from before still shows as put back.

### Beside 0.4.1

Such a host sends everything to the first loop. A new host cannot know that it has one in its cluster until it has joined, and by then its count is on the roster. So until the floor is 0.5.0 its loops take no packet. If it finds an
older host, it starts again inside its process, with one loop. To other clusters, the first loop speaks for all until the group is upgraded: 0.4.1 drops a call that 32 later ones of its host have overtaken.

### What the tests found

- A redeal on a full disk waited for ever, since a new log believes that it has room until its first check.
- The first run beside real hosts of 0.4.1 stayed at three loops, and was set aside. A log that has never been written has no marks, and the redeal took that for damage. The simulator's test had only checked that the host asks for one loop.
- By reading: the relayed envelope's sender is signed once for each process, so loops' numbers could not go there; and each loop would have kept a sixteenth of the free disk for its archivers.

`RedealTest` cuts the power at each 150 µs of three redeals. A quarter of the seeds give each host one to four loops, and 100 seeds passed with all doing so. No seed changes a count.

### Figures

Commits a8f91f4e and 85347fb0 in turn, on 32 EPYC cores that ran nothing else, with 12,000 cycles in flight, 16 s of warm-up and 6 s measured. CPU includes the compilers. Each cell has the three runs in order.
Other tenants disturbed the first pair, and the last run with loops. The newer commit also reads compaction's records from the mapping.

| | Thousand cycles a second | Thousand for each core | Cores used | Activation p99, ms |
|---|---|---|---|---|
| One host on 12 cores, one replica: one loop | 32; 57; 59 | 17; 34; 34 | 1.8 | 60,000, with refusals; 137; 125 |
| Eight loops | **102; 103; 146** | 20; 19; 22 | 5.0; 5.4; 6.7 | 64; 63; 64 |
| Three hosts on 8 cores each: one loop | 45; 65; 81 | 8.3; 13; 18 | 5.0 | 1,589; 786; 97 |
| Five loops | **145; 150; 113** | 8.8; 9.1; 7.6 | 16 | 53; 45; 53 |
| The same, with 8 cycles in flight: one loop | 0.92; 0.95; 0.98 | 0.31; 0.34; 0.32 | 2.9 | 8.2; 7.8; 8.0 |
| Five loops | 0.96; 0.94; 0.82 | 0.20; 0.19; 0.17 | 4.9 | 6.2; 5.3; 7.7 |

Three servers do 2.2 times the cycles, and **each cycle costs about half as much again**, since every loop has its own batches and flushes. At a light load no wait is longer, and the CPU is 70% more.
**The goal of seven times two cores is missed:** against the 36,000 to 42,000 above, this is 2.5 to 4. Eight loops used half of their cores. The generator ran on ZGC here, and the model's best row had it on the parallel
collector, so it is the first suspect. That was not tried. TLS, HTTP and large states have not been timed with several loops, nor has a redeal of a large folder.

### What was weaker with several loops

116 scripted tests of disks, repair, routes, reboots and memory ran with one to three loops on each host (`-Dsim.loops=3`). Three failed, and [are mended](bugs/storage/rivals-for-the-last-room.md). [Later runs](cost-of-a-cycle.md) gave the generator more room.

**Over 1,200 `UNKNOWN` calls.** Seven real hosts in two clusters, with TLS and protected objects, were killed and dealt from three loops to two, one and five under load. All 87,640 calls kept every promise. But on those four cores the slowest took 19 s,
where a run with one loop each had 2 such calls and 4.5 s. The guess was the handshakes, since unequal counts open a link for each pair of loops. It was wrong:

| One run each, on four cores, with only Java's first compiler | Links | The standby cluster's third host was away for | `UNKNOWN` |
|---|---|---|---|
| Three loops, dealt anew | Up to 367 | 30 s | 3,004 |
| One loop, and the start put off by 20 s | Up to 138 | 31 s | 1,930 |

Handshakes never took more than 0.44 of a core, and under 0.1 for most of the outage. The cores were nearly full before any kill, so a host that also had to write its logs anew was away for 16 to 30 s.
A cluster of three takes no saves meanwhile, so protected saves wait for their standby until they time out, with any count of loops.

**The five planted bugs** were run, and one was missed: a new host beside 0.4.1 could take its batches. The test asked only that it have no records, in a cluster that had none. It now asks that it have no replica, and catches the bug.

A new host of three loops joined real hosts of 0.4.1 under load, went back to one within a second, and took its share.
