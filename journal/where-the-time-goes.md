# Where the time goes at full size

`d94404c1` held 90 million objects on 200 hosts, each on a virtual machine of four cores, with 54 more for the load. [The whole target on 200 hosts](dense-target.md) has the run and its goals.
It is one run, and [a later one](dense-target-0-5-1.md#where-the-time-goes) has the same table. `bench/scale/run report NAME --time` prints the tables that these figures come from.

**No job that has an end came within twice its limit, and hardly any machine was full.** Under load a third of the cores were idle, over a third were sending, and a sixth were computing.
Hosts waited for a follower on a starved machine, for a core for their one shard loop, and for the pace of background work.

## The table

Times are in seconds. Shares are percent of the cores of the servers that took part, up to the 90%. The events came at 160,000 activations a second.

| | Took | Limit | Half; 90%; last | Computing | Sending | Disk | Stolen | Idle | A shard loop runs; waits for a core | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|
| Start | 20 | 8 | 19.7; 20.1; 20.4 | 18 | 5 | 0 | 3 | 74 | 1; 0 | No tail. All wait for the group to form |
| Import | 296 | 82 | 264; 282; 296 | 14 | 19 | 8 | 6 | 52 | 51; 9 | Waiting: the generators of the smallest clusters. Their machines were no slower, and had 7% more work |
| A change reaches every host | 1.2 | 0.3 | 1.1; 1.2; 1.2 | 17 | 36 | 8 | 9 | 29 | 60; 28 | Distance. Deciding took all but 0.17 s |
| A live retirement | 459 | 34 | 427; 435; 443 | 14 | 36 | 8 | 8 | 35 | 55; 24 | No tail: all were paced alike |
| A frozen cluster's | 384 | 61 | 321; 333; 333 | 17 | 36 | 8 | 5 | 34 | 61; 23 | The same, and then the directory for 50 s |
| One that was cut off | 334 | 70 | 286; 290; 290 | 19 | 32 | 6 | 8 | 35 | 61; 20 | The same, and then the directory for 44 s |
| Repair of three racks | 192 | 16 | 92; 192; 192 | 18 | 40 | 7 | 8 | 27 | 66; 27 | More work: 1,034 MiB against 838, on machines as fast |
| Read-back | 164 | 63 | 159; 164; 164 | 10 | 25 | 7 | 10 | 49 | 53; 16 | The largest clusters' generators, with 15% stolen against 6% |
| 160,000 offered a second | Served 158,000 | | | 16 | 37 | 8 | 8 | 32 | 57; 29 | [A slow follower](#a-slow-follower-stalls-its-cell) |
| 400,000 | 298,000 | 430,000 | | 19 | 39 | 7 | 7 | 28 | 65; 27 | The shard loop was never at rest |
| A launch of 1,000,000 | 281,000 | 360,000 | | 17 | 36 | 7 | 7 | 33 | 64; 25 | The same |

Start and a change count hosts; import and read-back count generators. A retirement counts the heir's hosts, until each had 99% of its records. Repair counts the short shards of the slowest cluster.
The load ended 370, 264 and 209 s into the retirements, and 145 s into the repair. **None of the four ended under load.**

Of the 19 points of computing at 400,000, the shard loops had 12.4, the compilers 1.8, the control threads 0.9 and the collectors 0.7.
Of the 39 of sending, our own system calls had 5, interrupts 6, and other programs 28. Nearly all of that is the machines' network tunnel, which a real network would not have.

### Single calls

Each pair is the median and the p99, in ms. The floor is a round trip to the host, one to a follower and a sync: about 2 ms.

| Offered a second | Local activation | All activations | Write | Inside the host: local; write | The voters' round | A sync | The host's queue: median host; worst |
|---|---|---|---|---|---|---|---|
| 160,000, once warm | 54; 5,767 | 66; 5,898 | 131; 819 | 39; 440 and 113; 882 | 13; 74 | 1.0; 15 | 0.9; 15 |
| 400,000 | 352; refused | 434; refused | 295; 1,114 | 102; 488 and 263; 997 | 13; 74 | 2.0; 24 | 3.8; 25 |

- **A typical activation** at 160,000 spent 15 ms outside the host and 39 inside. The queue and a sync were 1 ms each, and the voters' round 13. The rest is not measured, and by the design is the wait for followers.
  An exchange crosses the tunnel twice, at 5 to 6 ms under load against 0.9 at best, and may meet a [rest](longer-rests.md) of up to 12 ms at each end.
- **The slowest 1% of activations were shed and sent again.** Their p99 was 440 ms inside the host, and 5,767 at the client.
- **Slow calls that hosts logged,** by their longest stage: of 246 writes, 56% a follower and 40% a standby. Of 249 activations, 70% another cluster, 16% a follower and 6% a standby. Under 1% named their own disk or queue.

Hosts explain only slow calls, so a typical call is put together from histograms whose buckets are 2 to 2.5 times apart.

### How the limits were counted

No machine's ceiling was measured. The most that one was seen to receive for a minute is 80 MiB a second, so **the true limits are probably lower than these**. Disks took up to 230 MiB a second, and never set one.

| | |
|---|---|
| Start | The busiest machine's 31 core-seconds, on four cores |
| Import | The hosts of the fullest cluster each hold 6.4 GiB, and receive it once. All of the import's CPU, spread evenly, would take 114 s |
| A change | A round trip to the farthest of a majority, 172 ms, and one way to the farthest cluster, 118 |
| Retirements | An heir's host receives 2.5 to 2.7 GiB. The two that were dark add the 29 and 36 s until they were back. The directory's bytes are left out |
| Repair | A lost host had 5 GiB, which the four others of its cell share |
| Read-back | Each generator receives 4.8 GiB |
| Load | An activation cost 1.66 ms of a machine at 400,000, tunnel and all. That fills what was not stolen of 194 hosts' cores, or of the 163 that were left for the launch |

The last is a limit for this build on these machines. On one machine with no tunnel, a [cycle](cost-of-a-cycle.md) of three calls costs 0.08 ms.

| What the servers moved | Sent, GiB | Packets, millions | Written, GiB | Flushes, millions | Busy core-seconds |
|---|---|---|---|---|---|
| The import of 885 GiB of replicas | 1,180 | 152 | 4,040 | 51 | 88,200 |
| 20 s at 160,000 | 92 | 54 | 303 | 3.7 | 9,100 |
| 20 s at 400,000 | 137 | 61 | 346 | 2.0 | 9,900 |
| Read-back | 599 | 232 | 1,222 | 32 | 50,600 |

The median machine's best sync took 0.22 ms and its usual one 0.9; the slowest machine's usual one took 4.4. A fixed loop took 1.2 to 2.0 ms, and under 1.6 on nine in ten.

## What stands in the way

### A slow follower stalls its cell

At 160,000, six hosts of the largest cluster shed nine tenths of all calls that were shed. They were not busy: their loops ran for 45 to 56% of the time, with queues of 1 to 4 ms and little stolen.
But their writes took 390 to 660 ms, where their neighbours' took about 115. Four of them named one follower in each of their ten worst calls, and that follower's machine had 60% of its time stolen. The other two most often named two with 26 and 31%.

That cluster alone had the 30 hosts for [cells](cells.md), in which a follower is in half of each neighbour's shards. Machines as starved in other clusters cost waits, and next to no refusals. The link to cells is inferred, and was not raced.
The judge had set the worst one aside four times. It still held 147 of its 201 replicas after the ramp's 80 s, since a slow host leaves a shard only once that is copied.

Over the whole group, the fifth of the hosts that had over 10% stolen were named in 81% of the slow waits for a follower. The fixed loop told far less, so here the slow machines were the robbed ones.
**A write waits for every replica, so it has the speed of the worst of three machines.** That is a matter of coordination, and no saving of CPU mends it.

### The shard loop is always running or waiting for a core

At 160,000 those two came to 86% of its time, and at 400,000 to 92%. Beside it the tunnel took over a core. Nearly doubling what was served added 9% to the busy cores, so most of the cost comes with turns and packets, and with 150,000 saves a second of objects that are held throughout.

We guessed that the loop could have its 27% of waiting back. So every host changed its priority each 20 s, with 235,000 offered by the 42 generators that could still start. Each way had two turns, less their first 3 s:

| The shard loop | Thousands served a second | Local median, ms | Write's median | It runs; waits, % | The disk's thread waits |
|---|---|---|---|---|---|
| As shipped | 194; 192 | 319; 287 | 279 | 62; 25 | 34 |
| At nice -10, like the tunnel | 203; 197 | 221; 233 | 279 | 65; 23 | 40 |
| That, and alone among our threads on one core | 190; 187 | 254; 295 | 238 | 70; 22 | 29 |

**The guess was wrong.** Priority gained 3%, and a core of its own lost 2%. The wait hardly fell, so it is mostly not a wait behind our own threads. What it is behind was not measured. Neither way is in the product.

### Background work is paced, and some is done twice

- **Handover.** The live cluster's hosts had no players left, and their loops ran for half of the time. Its heir took 6,000 records a second in the first minute, then up to 38,000, and about 15,000 later.
  The last cluster to retire shipped 33 million directory entries, which is its share. The first shipped 75 million, so presumably each later change made it ship some again.
- **Repair** mended half of two clusters' short shards in 32 s and then slowed. A host gained about 6 MiB a second, a thirteenth of the limit, as its loop was as full as any.
- **Import.** Most generators had 32 batches under way, were 91% idle, and took 190 to 296 s. Three had 120 under way and took 130, though their clusters were also roomier.
  The judge set hosts aside 127 times meanwhile. Servers sent twice what the followers needed, and wrote 4.6 times what they kept.

In that order of worth: let a write go on without one slow follower; send fewer packets for a call; give handover and repair a deadline; and keep more batches of an import under way. None has been tried at this size.

## 448 crowded hosts

Four runs of one cluster, fourteen hosts to a machine of eight cores, tried [the remedies for a killed rack](bugs/hosts/killed-rack-costs-leases.md). The first two had 6 million objects, and the others 4. Their hosts were not warmed.

| | Before | Changes 1 to 3 | The same again | 1 to 4 |
|---|---|---|---|---|
| Start: half; 90%; last, s | 37; 38; 41 | 18; 19; 20 | 21; 23; 24 | 13; 15; 16 |
| Import | 68; 68; 68 | 55; 55; 56 | 47; 48; 48 | 48; 48; 48 |
| The compilers' share of the cores in it, % | 45 | 48 | 47 | 48 |
| Repair, by shards | 35; 37; 41 | 17; 21; 25 | 16; 18; 20 | 14; 18; 24 |
| In it: computing; sending; disk; stolen; idle, % | 45; 24; 6; 10; 16 | 46; 26; 6; 7; 14 | 48; 23; 7; 6; 17 | 44; 25; 7; 8; 17 |
| Of that, the compilers | 22 | 23 | 24 | 22 |
| At 60,000 a second: local median; p99, ms | 91; 557 | 75; 397 | | |

There the machines are busy, and **half of a repair's computing is compiling**. Each of fourteen hosts compiles the same code. At 60,000, the cluster's whole share of the target, 0.04% were refused and 21 to 24% of the cores were idle.

## How it is measured, and what went wrong with that

Each machine reads `/proc` every 3 s, and its own hosts' counters every 4. That took 0.4% of a core, and 0.7% at most. The kernel's user and system time are shared out by what it charged each thread and program.
A loop's reads of files count as sending. Counters do not name their change, so the directory's work of changes that overlap cannot be told apart.

- **The first sampler disturbed what it measured.** A pattern for the kernel's round trips could backtrack, and held a core for minutes in a rehearsal. The first two runs of 448 had it, at 1.0 and 1.2% of a core and 4.4 s at worst.
- Those two also counted the kernel's workers for the disk as sending. On the generators, which have no disk to speak of, such workers took 4.5% of the cores, so the guess that all of them serve the disk was wrong too.
- Thirty warmed hosts on eight cores each spent about 33 s in the first compiler, where one at ease spends 5. An import timed out meanwhile, so the script now tries it three times.
