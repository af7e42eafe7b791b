# One log with an index in memory, against RocksDB

## The problem

A cycle (activate, write, release) is three changes on three replicas: nine puts. The aim is 37 µs of
server CPU for the whole cycle. A RocksDB put was known to cost 7 to 14 µs, so nine of them would miss
that alone. But RocksDB is proven and a store of our own is not, so both were built.

## The race

Both implement `Store` and got the same traffic (`experiments/rocksdb-store`): a million records of
1 KiB in 3,072 replicas, picked evenly, measured after six million changes so that compaction was at
its steady pace. RocksDB had group commit, no compression, Bloom filters, blob files and recycled logs,
and was spared an index by position. One run each, on a 32-core virtual machine that other work kept at
a load average near 30. Trust the CPU figures more than the waits.

| | The log | RocksDB | RocksDB, one bare put a change |
|---|---|---|---|
| CPU for a change, 256 to a sync | **2.9 µs** | 21.6 µs | 7.6 µs |
| So for a cycle's nine | **26 µs** | 194 µs | 68 µs |
| Changes a second, flat out | **357,000** | 78,000 | 227,000 |
| CPU for a change, at 30,000/s | **12.5 µs** | 32.4 µs | 18.5 µs |
| Append to synced at 30,000/s, p50 / p99 | **0.7 / 6.6 ms** | 0.9 / 10.3 ms | 0.9 / 13.1 ms |
| Reading a head and its body | **6.6 µs** | 23.1 µs | |
| Restart | **1.0 s** | 3.7 s | |
| Memory for a record, just after restart | 67 B | **14 B** | |
| Disk | 2.7 GiB | **1.4 GiB** | |

The RocksDB store writes each entry twice, to the tail and then as a record, since the record that it
replaces must stay readable until the commit. A cleverer layout might avoid that; the last column is
the bound on any such layout, and it is not a usable store. RocksDB's memory leaves out the memtables,
up to 256 MiB under load.

All reads were from a warm page cache. Of the log's 2.9 µs, 2.3 were on the core thread, and a step of a
sweep took 0.53 ms at p99 and 11 ms at most. With four million records of 200 B in 1,024 replicas it
took 3.0 µs a change, 1.7 s to restart, 62 bytes of memory a record, and 3.8 GiB of disk for 1.6.

## The choice

The log. Even RocksDB's bound is nearly twice the budget. The log also runs on the `Disk` port, so the
simulator tears and corrupts the real code, where RocksDB would have needed a stand-in. The price is
twice the disk, memory that grows with the records, and code that is ours to get right.

Within the log:

| Question | Chosen | Against |
|---|---|---|
| What the index holds | A keyed 128-bit hash and two addresses: 56 B | Keys and heads in memory come to about 90 B before slack, and more with long ids. A 64-bit hash needs a read at each put to rule out a collision |
| Where checkpoints go | Into the log, row by row, while changes go on | A separate file needs its own checksums, ordering and recovery, and one bad bit in its table loses the host |
| How to compact | In the checkpoint's pass over the index | Scanning segments reads in order, which suits a cold disk, but it hashes every dead frame and is a second mechanism |

These three were reasoned, not raced.

## Appending, or overwriting

Each figure is 400 writes a writer, each followed by `fdatasync`, on ext4: p50 / p99 / CPU, in µs.

| | 1.5 KB, one writer | 1.5 KB, 12 writers | 65 KB, 12 writers |
|---|---|---|---|
| Append | 253 / 630 / 115 | 1,000 / 2,626 / 164 | 1,636 / 4,743 / 374 |
| After `fallocate` | 223 / 4,600 / 92 | 721 / 2,073 / 118 | 1,381 / 5,205 / 290 |
| Overwrite | 176 / 472 / 57 | 537 / 1,096 / 78 | 752 / 2,562 / 105 |
| Append, with 256 KiB of zeros ahead | 176 / 374 / 60 | 533 / 1,352 / 85 | 952 / 3,545 / 243 |

So emptied segments are overwritten, and a small batch in a new file writes zeros ahead of itself.
A heavy log [no longer does](writing-less.md). Preallocating gains little, and would make each of a lab's hundreds of idle hosts hold megabytes.

## How much garbage

With as much garbage as data, sweeps wrote 0.7 bytes for each of the clients', and took
[27% of the core's thread](speed-tail.md#removing-one-cause-at-a-time). A model of 300,000 records with the
standard skew gave:

| Garbage allowed, over the data | 1 | **2** | 3 |
|---|---|---|---|
| Bytes that sweeps write for each of the clients' | 0.55 | **0.23** | 0.18 |
| Largest log, over the data | 2.4 | **3.1** | 3.9 |

Choosing segments by age as well as by fullness gained nothing there, since moved records shared segments
with fresh ones. They now [have their own](writing-less.md#cold-segments). So the allowance is twice the data, within a sixteenth of the free space. Real hosts then
wrote 0.29 bytes for each.

A pass also used to match the clients byte for byte, which would only have made the same burst rarer. On a
roomy disk it is now spread over the writes between two checkpoints. The price is a larger log, which competes
for the page cache, and a longer replay after a restart under load; neither was measured.

## Wrong guesses

- **A put would cost about 1 µs.** It costs 2.3 on the core thread, with compaction and the making of
  the traffic. In a profile most of that was waiting for memory: the replica, its tail, the bucket, the
  row. Hashing was about 4%.
- **A head could be read from the page cache at every call.** A read costs about 3 µs here, and a cycle
  made three. The heads read last are now kept, so only the activation reads.
- **Compaction would stop by itself.** Moving records leaves padding, which counted as garbage, and an
  idle store on a tiny disk swept for ever. The model test found it. A sweep must now free more than it
  can waste.

[What a cycle costs](speed-cycles.md) has later measurements. What remains is the sync. At 30 changes to a sync, a change costs four times what it does at 256.
