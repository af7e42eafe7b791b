# Small changes to large states

Eight changed bytes of a 200 kB state sent 201 kB from the client, and 401 kB more between regions (a tester, a model, on
0.4.1). The work is in [`experiments/unfinished/patches.patch`](../experiments/unfinished/patches.patch), and not in the product.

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

The bytes meet the goal of 5 kB. **The patched saves were slower.** They ran first, on hosts that were still warming up, which
may be all of it, but that is not shown. Alone, in Java, for 200 kB of noise: one edit makes 22 B in 78 to 90 µs, 16 edits make
128 B in about 100 µs, an unlike state is given up in 78 to 94 µs, and applying takes about 120 µs.

## What it lacks

It has the Java, C, C++ and C# clients, the test double, a recipe, and tests of its seams. They pass, as do 36 seeds.

- An alternating comparison with the product, for the waits above and for the goal that random states cost under 5% more.
- The bytes through C++, C# and HTTP on real hosts. The conformance cases show only that the first two send under 1 kB.
- Error Prone beyond `protocol`, the whole suites, and a run of its two planted bugs.
- A look at the tests and benchmarks that save large, alike states to load a link. They may now send little.
- A place in the audit's record.
