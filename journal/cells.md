# Cells

## The problem

In one run of 450 hosts on virtual machines, an activation cost 10 ms of a machine, most of it fixed. Each host replicated with 112 others, so no two messages shared a packet, however long they were held.
[An earlier trial](sharing-packets.md#fewer-peers) gave hosts few peers by breaking ties in a fixed order, and was turned down because repair came out uneven.

A model measured a prototype at 76f23d58. Cells alone saved no packets, and turns 4 ms apart alone left 28 packets for an activation among ten scattered hosts. Both together needed 22, where 450 scattered hosts were estimated at 54.

## The options

| Option | Outcome |
|---|---|
| The prototype: one placer for each cell, and the cluster's if that fails | Its cells were runs of hosts by number. A cell that cannot meet a rule scatters all its shards, and nothing bounds the load of one that just can. Not taken, from reading |
| A discount on the load of a cell's hosts | Not built. A new table is placed cell by cell, so the first would overflow to hosts that are empty only because their turn has not come |
| **One more term in the placer's cost, below every rule and above load** | Kept. No rule needs to know of cells. A host over 1.35 times the average counts as nobody's home, which bounds what any rule, rack or disk can do |
| One guest for an ailing cell, and then a second | Not built. The guest would be filled to that bound, to save three peers |
| **The hosts of one other cell as guests** | Kept. It needs no state, and is the same in every table |
| A home for each shard of each table, where a replica already is | It would save a third of the move into cells. But an id's records, and a range's standby traffic, would be spread over several cells |

**Which hosts.** `Grouper` deals hosts out like cards, by zone and rack, into as many cells as keep 95% of the cluster's capacity. That gives five hosts with five racks, four with four, and six with three or with three zones.
Five hosts in three racks would put every shard on the one that is alone. A new host joins the smallest cell, a cell splits once it can, and one that is unfit joins another. Only the roster and its tags count, so a failure regroups nothing.

**Which shards.** Each cell has a run of indexes, in proportion to its capacity, and needs 16 shards. The cells are stored with the operator's orders, once every host runs 0.5.0. A host takes part in one move into a cell at a time.

**From 30 hosts on.** Below that a host has few peers anyway, and all of them help in a repair. The number was not raced.

## On real hosts

`bench/run --quick --only cells`: 35 hosts on 16 cores, 133 activations a second each, the standard workload with its skewed keys. 7e0182c2 and 052c5016 ran in turn, three times each. Both space their turns.

| | Scattered | In cells |
|---|---|---|
| Median grant, ms | 399; 98; 50 | 56; 21; 20 |
| p99 of the median second before the fault | 2,425; 445; 285 | 406; 105; 63 |
| Packets for an activation | 29; 31; 39 | 23; 28; 31 |
| The shard loop's CPU for one, µs | 1,307; 1,073; 1,425 | 1,177; 1,129; 1,493 |
| A rack of seven goes silent: worst 5 s, ms | 7,274; 2,540; 2,097 | 3,162; 688; 1,737 |
| Every shard is whole after, s | 21.7; 15.0; 14.5 | 13.6; 13.9; 13.9 |
| Refused | 19; 3; 0 | None |

Waits fell in every pair, but the ranges of the p99 overlap. **No saving of CPU is shown.** The cores were full in all six runs, and the compilers still had a quarter to a half of them after 30 s of warm-up.
Turns are spaced by how long a loop waits for a core, so the likely reading is that cells bought shorter rests with the same CPU. Flushes for an activation rose, from 1.2 and 1.9 to between 1.8 and 3.4, which fits that. A scattered host here has 28 peers and not 112.

## In the planner

From [`CellRace`](../experiments/cells-against-scatter/README.md), with three tables and the default number of shards. Each cell of the table is scattered, then in cells.

| Racks, or rule | Mean peers | Fullest host's replicas |
|---|---|---|
| 9 of 50 | 111; 4 | 103; 103 |
| 4 of 50 | 79; 3 | 93; 93 |
| 3 of 50 | 78; 4 | 123; 123 |
| 60, 50, 40, 30, 20 | 80; 4.1 | 93; 97 |
| 100, 100, 10, 10 | 81; **34** | 461; 461 |
| 9 of 20, one for each of three zones | 83; 5 | 103; 104 |
| The same, with one host excluded | 88; 4 | 103; **120** |
| The same, with a fifth of the disks full | 82; 4.2 | 121; **148** |

The small racks of the fifth row are far over the bound wherever shards go, so their replicas stay scattered.

| 450 hosts in nine racks lose | Hosts that copy | The busiest copies | Fullest host afterwards |
|---|---|---|---|
| A host | 102; **4** | 1; **27** | 103; 129 |
| A rack | 400; 200 | 14; 27 | 116; 129 |
| That, and 12% of the rest | 333; 327 | 35; 87 | 137; **189** |

| 180 hosts | Replicas copied |
|---|---|
| Moving into cells | None; 19,461 of 18,432, in 273 turns. No host had over 104, where 102 is even |
| One more host; one less | 101; 186. 92; 172 |
| One more rack | 1,846; 2,452 |
| Twice as many hosts | 9,781; 14,302. Cells then have 8.8 hosts, as one splits only at ten |

**Hot keys** make no difference. With Zipf's law over a million keys, the busiest host had 3.9 to 5.3 averages scattered, and 3.9 to 4.0 in cells.

**Moving in.** A host takes part in one such move at a time. Moves from the fullest hosts to the emptiest go first, or the first cells would fill before their strangers had left.
In `MovingIntoCellsTest` 64 saves end within 200 ms in each second of it. It was not timed on real hosts.

## What it does to a loss

Each shard has the same copies in as many racks, so the expected number of shards that a given number of failures takes is unchanged. It comes less often, and larger. Of 450 hosts, with 15,360 shards:

| Hosts destroyed at once | Scattered: chance; shards | In cells |
|---|---|---|
| 3 | 0.10%; 1.0 | 0.005%; 17 |
| 10 | 11%; 1.1 | 0.7%; 17 |
| 23 | 83%; 2.2 | 9%; 19 |

**Repair is the price.** In the simulator, 45 hosts held 1.5 MB each and copied 32 KiB a second. After the usual wait of 10 s, a lost host was made good in 0.1 s scattered and 9.9 s in cells, and a rack of five in 4.9 s and 11.2.

So for failures that come one after another, a shard is exposed for longer. By arithmetic, the rate of losses goes as the fatal sets, 15,311 against 900, times the square of that time, so cells are safer while it is under four times as long.
With the wait of 10 s and the default throttle, that holds up to about 4 GB on a host. With much more, losses from single failures become more likely than with scatter, by up to forty times. And as each is 17 times larger, the expected number of shards lost that way is higher at any size.

## What is left

- [Repair](repair-in-cells.md) has since been made quicker for hosts with much data.
- A drained or long dead host keeps its place in its cell, whose other hosts carry its share until it is removed.
