# One native client, behind a C interface

Most game servers are written in C++ or C#. A client's duties are where items get duplicated, so they are written once more, in `native/`, and each language gets a thin layer.

## The logic follows Java's

`src/core` has the Java client's parts under the same names: `Session`, `Slot`, `Claimant`, `Activation`, `Holding`, `Call`, `Link`, `Router` and `Home`. A shorter design was tempting.
But the Python client is one, and most of the `bugs/clients/python-*` entries are duties that Java's already met. With the same parts, a fix to one client has an obvious place in the other.

It differs on purpose here:

| | Why |
|---|---|
| The clock is read under the lock that extends a lease | Java tests for a lapse and then extends. By reading, a pause between the two lets another thread see `isOwned` false and then true |
| An answer must fit its request, or the connection is closed | Otherwise `done` passes for `written`, and a code of -1 would become `TENURE_OK` |
| A host that is not yet vetted can answer only pings | It could otherwise answer a call that is still held back |
| Closing waits for the writes and deletes before it, for one timeout | Destructors run in a row, with nobody to wait for a last save |
| Ownership ends when a parting call is made, not when it is sent | No call blocks, so the game's next line may ask |
| A cancelled `fail` claim is withdrawn too, and its event comes at once | Its grant would otherwise make the game's next claim `OWNED` by its own client |

## The interface

- **Handles are numbers that are never used again.** A pointer cannot be checked once it is freed. The cost is a lock and a look-up for each call.
- **Events are polled.** A callback would run game code on the thread that renews the lease.
- **The caller chooses each call's tag.** With a returned number, another thread could poll the event before the caller had filed it.
- **Returned bytes belong to the calling thread** until its next such call, so no other thread can free them by ending a handle.
- **Structs carry their size**, and unknown events are passed over. New kinds of call add functions and trailing fields.
- **Protobuf's lite runtime** registers no names, and only `tenure_*` is exported, so a game may have its own Asio and its own copy of the schema.
- **Each look-up of a name has a detached thread.** Asio's resolver has one thread and joins it at the end, so a silent resolver would hold up other names and `tenure_destroy`.

A collector that stops threads by signal, even inside native code, can stop one that holds a lock of the library's. Renewals then wait for it. That was not tried.

## What was shown

| | |
|---|---|
| Seeded runs against a model that loses, delays and refuses | 20,000 seeds: one true verdict for each write, and no grant left behind |
| 30 wrong rules, planted one at a time | 26 caught. The other four each got a test, which catches it |
| `native/tools/faults`: eight real hosts with TLS, killed, paused and cut off, and paused game servers | Two runs, under the address and the thread sanitizer: 386,000 lines of history, with 279 unknown writes and 83 evictions. Every promise held. It makes no mints |
| Fuzzing, 150 s each | 416,000 inputs to the reader of frames, and 25,000 to a whole client. Nothing found |
| Windows | The sources pass MinGW's syntax check. They were never linked or run there, nor on macOS |

## Speed

Cycles of activate, write and release, by `native/tools/bench.cpp` and `JavaBench.java`. In both, one game thread makes the calls. The machine had 32 cores and a load of 65 to 100, so rates are rough.

| Against a stub that answers at once | Bare socket | Native | Java |
|---|---|---|---|
| One at a time, 1 KiB: time for a call | 12 µs | 31 to 55 µs asleep in `tenure_poll`; 30 µs if it spins | 53 to 56 µs (mean) |
| Its processor time | 6 µs | 26 to 47 µs | 46 to 49 µs |
| One at a time, 1 MiB: time for a call | 516 µs | 610 µs | 1,120 µs (mean) |
| Its processor time | 213 µs | 313 µs | 725 µs |
| 1,000 at once, 1 KiB: calls a second | | 142,000 | 200,000 |
| Its processor time | | 8.9 µs | 4.5 µs |

Times are medians unless marked. Against three real hosts with 1,000 at once, it made 1.06, 0.81 and 0.83 of Java's rate, which was 43,000 to 67,000 calls a second.

So it adds under 50 µs to a small call, and about 95 µs with states of 1 MiB. **It misses Java's peak rate.** The profile is flat, with 19 allocations a call.

| Tried | Result |
|---|---|
| Keeping large buffers for a second, and writing all at once | 1,050 to 313 µs of processor time for a 1 MiB call. Most had been page faults |
| Handing calls over in batches, with one waking for many events | About 12 to 10.3 µs, but no higher rate: the threads then took turns |
| Starting only 64 calls in a turn | 110,000 to 142,000 calls a second against the stub. No clear change on real hosts |
| mimalloc, preloaded; not kept | 10.3 to 7.1 µs. The allocator is the game's to choose |
| A larger cache for each thread in glibc's allocator; not kept | No change |
| A list in place of each grant's deque, no blank event for each poll, and waking the game after 64 events; together, not kept | 114,000 to 151,000 calls a second, against 114,000 to 162,000 without, and Java's 220,000 to 449,000 (five runs in turn on four cores, the machine's load near 45) |

The last row guessed that the threads waited for each other, since the client's used only two thirds of a core. That was wrong, or not enough. Over a quarter of the samples are in the C library, mostly its allocator.
With less load on the machine Java gained and the library did not, so the gap is two to three times, and wider than the first table shows.

### Each layer

By `native/tools/compare`, in one run under a load of 100 to 150. The game's thread sleeps while it polls.

| Against the stub | Bare socket | C | C++ | C# | Java |
|---|---|---|---|---|---|
| One at a time, 1 KiB: median µs | 15 | 36 | 35 | 139 | 102 (mean) |
| One at a time, 1 MiB: median µs | 404 | 637 | 681 | 636 | 1,009 (mean) |
| 1,000 at once, 1 KiB: calls a second | | 133,000 | 128,000 | 148,000 | 301,000 |
| Their processor time, µs | | 9.8 | 11.0 | 10.7 | 3.9 |
| 16 at once, 1 MiB: calls a second | | 3,140 | 3,330 | 3,000 | 2,490 |

In six more runs of C# and three of C, the first row was about 40 µs or else 140 to 200, for both. So the slow figure is not the layer's.

At full rate the layers cost about a microsecond, so the gap to Java is the library's. Its threads wait on glibc's arena locks, since each frees what the other has made.
Handing freed grants back to the client's thread gained nothing: 92,000 to 132,000 calls a second, against 107,000 to 127,000. What is left is one arena for each call's messages and closures, which means rewriting the core.
