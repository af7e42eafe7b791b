# Loading ninety million

## The problem

A run at the full target needs 90 million objects, and hundreds of machines wait while they are made. So does a studio that moves in.
The goal is three minutes on 280 hosts, or 1,800 objects a second for each. `tenure load` made each object by three calls, and had taken ten minutes with states an eighth of the size.

An object is three replicas of its state, and two steps of its name at three replicas in each of five clusters. So **30 of its 33 records are the directory's**.
At [5 to 6 µs for a name's three replicas](parcels.md) and 22 for an object's, the roofline is about 80 µs of the serving threads, if names travel in full parcels.

## They did not

A parcel is for one shard, and in the directory for one of 16 slots too. The importer sorted a window of about 32,000 lines by hash. That is 32 lines for a shard, and two for each of its slots.
An entry is also under another hash than its object, the checksum of `TABLE/ID`, which seemed to rule out any order that suits both.

But a CRC is linear. For ids of one length, the two hashes differ by a constant. So ids that agree in shard, length and last four bits have their entries in one shard and slot, whatever the table.
`ImportOrder` sorts by those, and hosts needed no change.

| Option | |
|---|---|
| Sort a larger window in that order | Done, for files |
| Sort all the names, and share them out among senders by range | Done for `load --import`, which makes a state from its name. Stretches of 512 are shuffled, or every sender would be at one shard |
| Sort a whole file by an index of its lines' places | Not built. It reads the file at random, and `--from-line` would lose its meaning |
| Parcels that span slots | Not built. Slots have different keepers, so it needs a new request, and gains nothing once names are sorted |
| Write the hosts' logs directly | Not built. It would pass by the ballots that keep a name to one home |

## Measured

Five clusters of three hosts with Azure's round trips, on 16 cores that other work kept busy. States average 3.1 KB. One run each, in turn on the same warm hosts.
CPU is summed over all hosts, for one object, and an import's includes verifying.

| | Objects | Parcels for each | Serving threads, µs |
|---|---|---|---|
| Activate, write and release | 18,000 | | 2,149, in code that was still being compiled |
| A file, sorted by hash | 64,000 | 5.1 | 223 |
| The new order | 64,000 | 5.0 | 213 |
| And windows eight times as large | 250,000 | 0.71 | 164 |
| All names sorted, as densely as in a cluster of three million | 234,000 | 0.29 | 168 |

**The order gains nothing by itself**, since a small window has hardly two names for a parcel. And eighteen times fewer parcels save only a quarter, where most of the cost was expected to go.
Bundles already let small parcels share a message, above all between clusters of three hosts. The rest is twice the roofline, and flat: voting takes 12% of those threads, the log's rounds 11% and appending 10%.

On ten machines of four cores, with two hosts on each in six clusters, two senders loaded and verified 3.2 million objects in 162 s: **2,000 a second for each machine**. Verifying took about a third of that.
Ten hosts of one cluster took 303,000 in 15 s.

A later profile of 600,000 objects on the same 15 hosts found no easy gain. Verifying took 15 µs of the serving threads and loading 217, so verifying by digests was not built.

## Reading back

Reading back still activates and releases each object, since that shows what a player would get. Each thread now takes 16,384 at a time in the order of their shards.
Five hosts gave 1.6 million in 25 s, with one of them dead. The order was not timed by itself.

## The generator's lag

At 6,000 activations a second, the generator takes 175 µs for each. A third is writes and reads in the kernel, and almost as much is sleeping and waking.
On virtual machines its lag had a p99 of 11 ms at 670 a second, and of 12 ms at 12,000. So the first guess, that it was short of CPU, was wrong.
The hypervisor kept those machines' processors waiting for 20 to 50% of the time, and most when they were nearly idle.

An arrival used to wait for two threads to wake in turn. The loop now starts whatever is due, and the other thread only prods it. On one machine that changes nothing: a p99 of 4.1 ms, against 3.3 and 4.4.

## A new machine

Each machine's first host waited a minute or two for Java's cache. The cache depends on the JDK, and on the jar's size and time but not its path. So a release now carries it. Ten new machines that were given a cache served 10 s after the command.
Starting without it and rehearsing in the background was not chosen: the rehearsal's fourteen hosts would share memory and disk with a real one.
