# Parcels

## The problem

Handover, directory places and import did everything once for each record: a cluster request, a key's lock, a dozen futures, a commit of
its own, and a read for the key, another for the head and two for the state. [Bundles](sending-records-unasked.md) shared only the message.
On 240 busy hosts no handover ended in 294 s. A cluster of 6.4 million objects also keeps about 45 million names, so names are most of the work.

A standalone prototype, with no protocol, took 6.3 µs a record and 1.1 µs a name for each hop. A record makes four hops (to a contact, the heir's primary and two backups), so
the roofline is about 25 µs a record and 4 µs a name, or 340 core-seconds for that cluster.

## Options

| Option | Why, or why not |
|---|---|
| Ship frames as they lie on disk, in files of their own, read and written by other threads | Not built. An heir must rewrite every head and key anyway. It needs a second way into the store and a format that an upgrade must wait for. See [below](#what-is-left-on-the-core-thread) for what it could gain |
| One mark for a range, in place of a note in each record that was sent | Not built. It saves one small entry a record, and an abandoned heir then takes the whole range with it |
| **A list of names on an ordinary cluster request, done in one step and one commit** | Chosen. Log entries and frames are as they were, so backups, repair and recovery need nothing new |

A parcel takes only the plain cases, and its receipt names the rest, which go the old way one at a time. So an owned record, a locked key, an undecided
name or a chain of heirs has one path, not two. The path that sent single records unasked is gone.

| Trap | Guard | Planted bug |
|---|---|---|
| An owner still writes | Its record stays out | `parcel-carries-an-owned-record` |
| A recall races the parcel | The heir takes only what it lacks, under the key's lock | `parcel-overwrites-a-recalled-record`, `parcel-ignores-key-locks` |
| A late parcel revives a forgotten id, or outranks a later holder | The sender must be the first whom the heir would ask | `late-parcel-of-a-finished-list-is-taken`, `parcel-outranks-a-later-holder` |
| The heir is abandoned | Records are noted as read before they are sent, and an empty parcel goes first | `parcel-is-sent-unmarked`, `silent-heir-is-sent-records` |
| An import's batch partly loses | Each name has its own fast ballot | `a-parcel-of-ballots-wins-whole`, `a-majority-wins-a-parcel-of-fast-ballots` |

`ParcelTest` and `ImportTest` tell these stories, with power cuts at either end and a damaged state. Of 200 simulator seeds, 111 sent parcels, and none failed.

## Measured

`bench/run --only retirement-cost` retires one of six idle clusters of three hosts, switches it off and compares an export with what was imported. States are 3.1 KB.
CPU is summed over all 18 hosts until every list is finished, less what they use when idle; clearing up comes later and is not in it. One run each.

| Build | Machine | Records, names | Seconds | Core threads, s | All threads, s |
|---|---|---|---|---|---|
| `e645d46` | 8 shared cores | 50,000, 375,000 | 115.7 | 177 | 270 |
| Parcels | The same | The same | 6.6 | 11.9 | 35.3, of which 20 compiling |
| Parcels, before the longer slices | 32 quiet cores | 150,000, 403,000 | 4.4 | 10.7 | 20.8 |
| The same | The same | 450,000, 1,209,000 | 11.4 | 31.1 | 57.4 |

Side by side, the core threads take a fifteenth of what they did, and all threads an eighth. **The goal of a twentieth is not shown.** The two quiet runs retired a cluster
that kept only 5 slots of 16. Their difference leaves out most of the compiling: 68 µs of core thread for a record with its 2.7 names, and 122 µs in all, against a roofline of 36.

For 6.4 million objects with seven names each, that implies 440 to 1,100 seconds of core threads, by how much of the cost is the names', where `e645d46` was estimated at 9,000.
Compiling adds about a second on each host that takes part. An idle host passed on 13,000 records a second with their names, and one of 214 has 30,000, so between idle clusters the wide-area link
should be the limit. No run limited the link. Beside clients the [pace](unfelt-changes.md) is the limit, and there a large retirement was felt more with parcels and that pace than before either.

### What each step gains

| Step | Before | After | How measured |
|---|---|---|---|
| Names in parcels | 15.7 s of core threads | 6.3 s | 96,591 names and the standby copies of 3,000 escrows; 21 cold hosts on 8 shared cores. `e645d46` took 56.4 s |
| Records in parcels | 33.2 s | 18.5 s | 103,000 records and about 30,000 names, in the same runs. `e645d46` took 42.1 s, without the parity that writes had gained meanwhile |
| Import in parcels, by itself | 20,800 and 25,100 a second | 18,500 and 23,500 | 3 and 9 cold hosts, 300,000 objects, quiet machine. **No gain** |
| Slices of 4 ms on a host where nobody claims | 10,800 a second, 170 µs each | 30,300, 85 µs | 600,000 objects into 3 warm hosts on 8 shared cores. The first run was under `perf` |
| The importer parses on all processors | 58,000 a second | 101,000 | 2 million objects of 1 KiB, all three passes, against a stub that shared its 8 cores. 44 µs of CPU an object |
| Prefetching the index rows of a long commit | 5.3 to 7.3 µs a name | 5.0 to 6.3 | The simulator's thread, three runs. Within the noise, so left out |

Import on 9 hosts was not timed again after the longer slices, so **it is not shown to grow with the hosts**, and the importer has not been seen at 300,000 a second.

The wrong guess was that work for each record was the whole cost. With it gone, the simulator's warm thread takes 5 to 6 µs to ship a name to three replicas, and 22 µs to import an object.
Real hosts took four times as much and more. Two things that the simulator does not have made the difference:

- **Each slice paid for its own messages, syncs and wake-ups** at three replicas. A slice was 100 µs, and 40% of an import's CPU was the kernel's. Hence the longer slices.
- **Compiling.** Each host spends 15 to 20 s of CPU on it in its first import, and about a second in a retirement. That is the same for any amount of data, so short runs mostly measure it.

A profile of the heir also found 37% of its thread in the log's parity, whose loop went byte by byte. That slowed every write, and was mended.

## What is left on the core thread

All of it: a parcel is read, checked, framed and sent there, in steps of an estimated millisecond at most. Only the write and its sync are elsewhere.
Other threads would not lower the CPU, and at full size there is little to move. Each of an heir's 214 hosts takes 90,000 replicas of records, which
is an estimated second of its thread in all. Whether it would lower a busy heir's p99 was not measured.

Repair and draining keep their own path. They already move a page of 256 KiB in one message and one sync, with no lock or future for a record, and they merge by
position where a parcel commits anew. Refilling a wiped host took the simulator's warm thread 2.2 µs for each small record at both ends together, and 6 to 8 µs
for each row when half had states of 3.1 KB. That is within twice the roofline.

A dark holder's standbys still invite the heir one record at a time, and a name that is undecided still takes a ballot of its own.
