# Small changes to large states

Eight changed bytes of a 200 kB state sent 201 kB from the client, and 401 kB more between regions (a tester, a model, on
0.4.1).

## Options

A model's measurements on 76f23d58, as the patch's bytes / µs of CPU, for generated inventories of 200 kB:

| State | Prefix and suffix | **Block matching** | zstd with a dictionary | VCDIFF |
|---|---|---|---|---|
| Protobuf, one field | 14 / 277 | 16 / 131 | 39 / 1,139 | 32 / 520 |
| Protobuf, 16 edits | whole | 233 / 63 | 197 / 933 | 253 / 512 |
| JSON, 16 edits | whole | 351 / 48 | 247 / 1,016 | 366 / 570 |
| Protobuf, shuffled | whole | 61k / 1,010 | 15k / 1,375 | 42k / 7,772 |
| Encrypted | whole | whole / 41 | 194k / 1,204 | 194k / 2,884 |

Block matching needs no library. Storing patches could at best halve a write's wait (3.8 to 4.2 ms against 2.1 for 1 kB), and
one bad frame would spoil later versions. So only the wire is patched.

## As built

- Only a first attempt is patched. The primary expands it in a turn of its own, and the write then takes the usual path.
- The home compares a record's old and new body itself, so posts and HTTP gain between regions too. The base is the copy with
  the sequence before, which needs no field. A standby that lacks it asks for the whole at once.

## Measured

`bench/calls/run patches`, with the Java client: nine cold hosts on 3 cores of a busy machine, one run, in this order.

| Each save | From the client | Between regions, with idle talk | Median |
|---|---|---|---|
| `cluster`, 8 B of 200 kB | 0.11 kB | 3.00 kB | 152 ms |
| `cluster`, 8 B of 4 MiB | 0.11 kB | 0.93 kB | 332 ms |
| `cluster`, all of 200 kB | 200.08 kB | 402.70 kB | 134 ms |
| `rack`, 8 B of 200 kB | 0.11 kB | | 12.1 ms |
| `rack`, all of 200 kB | 200.09 kB | | 8.8 ms |

The bytes meet the goal of 5 kB. The patched saves were slower there, but they ran first, on hosts that were still warming up.
Alone, in Java, for 200 kB of noise: one edit makes 22 B in 78 to 90 µs, 16 edits make 128 B in about 100 µs, an unlike state
is given up in 78 to 94 µs, and applying takes about 120 µs.

### Against the code without patches

`bench/calls/run saves`: nine warm hosts on a quiet machine of 32 cores, with no delay between regions, so that nothing hides the
cost. Four owners, the cases in turn. Three runs of each build, alternately: 80979e11, and then the patches as first built.

| Each save | Median wait before, ms | After | CPU of all processes before, ms | After |
|---|---|---|---|---|
| `rack`, all of 8 kB | 3.19, 3.64, 3.22 | 3.26, 3.31, 3.45 | 3.01, 3.19, 2.93 | 2.97, 3.05, 3.31 |
| `rack`, all of 200 kB | 6.38, 6.61, 6.27 | 6.89, 5.82, 6.32 | 4.87, 4.87, 4.58 | 4.60, 3.86, 4.50 |
| `rack`, 8 B of 200 kB | 6.06, 6.32, 6.08 | 6.46, 5.88, 6.53 | 4.31, 4.27, 4.20 | 4.42, 4.15, 5.13 |
| `cluster`, all of 8 kB | 9.02, 10.94, 9.54 | 9.84, 9.93, 9.94 | 13.8, 18.1, 16.4 | 14.8, 16.9, 16.6 |
| `cluster`, all of 200 kB | 15.1, 16.7, 16.2 | **17.3, 16.8, 18.5** | 15.9, 19.6, 17.7 | **19.7, 19.2, 21.9** |
| `cluster`, 8 B of 200 kB | 16.1, 16.1, 16.4 | 16.5, 16.1, 16.9 | 19.5, 17.9, 18.5 | 18.4, 16.0, 17.3 |

- **A patch saves bytes, and no time,** where the network is free. The disks still take the whole state nine times.
- The client's search does not show. The home's does: random states cost 12% more CPU and waited 6% longer, against a goal of
  5%, though the noise is as large. The home must read the old body before it can find it unlike.
- So after four tries in vain a shard tries only one save in 16, and a success starts it again. By arithmetic that leaves under
  1%; **it was not timed again**, since that is far below the noise. Its price: in a class whose states are mostly random, the few alike ones mostly go whole.

- Over HTTP, 8 changed bytes of 200 kB sent 3.5 kB between regions, and the whole 267 kB from the client. The C++ and C# clients'
  bytes are shown only by the conformance cases, which demand under 1 kB.

### The client's search may show after all

Another benchmark's cycles of unlike 16 KiB states fell from 12,500 a second on 0.4.1 to 8,800, in three of three short runs with
a cold generator. The cause is not traced. Alone, on a busy core, giving up on such a state takes 67 and 39 µs in the first two
batches of 10,000, and 12 to 18 µs after that, all on the client's one thread. That could be much of it, if that thread was the limit.
So **the goal of 5% is not shown for middling states at a high rate.**

So the Java client has the home's back-off too, for each class. The native client does not. `bench/run --quick --only states` ran three times in turn, before and after that change alone:

| Unlike states | Cycles a second before | After | The generator's cores before | After |
|---|---|---|---|---|
| 16 KiB | 11,220; 13,990; 14,330 | 11,740; 15,110; 12,200 | 1.22; 1.29; 1.35 | 1.11; 1.10; 1.07 |
| 256 KiB | 595; 750; 670 | 816; 813; 660 | 0.82; 0.81; 0.78 | 0.67; 0.69; 0.66 |

The client's CPU falls by about 15%. The rate's change is within the noise, so the client's thread was not the limit, and the 8,800 did not come again.
The price is the home's: in a class whose states are mostly unlike, the few alike ones mostly go whole.

## What else it changed

- `tenure load` cut each state from one pool of noise at a random place. Two states of 4 MiB then overlapped by half three times
  in four, and would have gone as patches, which would have flattered every figure for large states. Successive versions now
  come from different parts of the pool.
- The changed seeds showed that a quick save did not remind the host of a hint that the object was owed, as a full one does. The
  hint came later, from the sweep. Such a save now goes the full way.
- `PatchesTest` damages 50,000 patches, and counts the thread's allocations against the limit for each.
