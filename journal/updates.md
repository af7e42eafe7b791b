# Updating an object without owning it

A tester, a model, changed the format of 100,000 saves by activating each. That pulled 66,665 into the script's region.
`object write` moved its object too, and evicted the player. Twelve servers that took turns at one guild bank made about 210
changes a second in one region, and 3 to 9 across three (0.4.1).

## The step

An update is one more step of `transfer`. `Finder` already takes a post to an object wherever it is, and `Steps` commits it
with a write's checks, so moves, standbys and handover needed nothing. It is a grant to no session, a write and a release.
Without the new epoch, an owner that was evicted for a taker who then left could still write over it.

The tag has the epoch, the version, and a digest of the group, era and name. All three only go forward, so a late copy of a
refused update cannot be made once the object has changed.

## Settling a lost answer

| Option | Result |
|---|---|
| Compare bytes, as for a write | Wrong: two equal deposits have equal bytes |
| The design's: an opaque hash as the tag, and the last 64 tags and keys | Not built. At the 190 updates a second measured below, 64 last a third of a second, and a failover or a silent attempt takes longer. The repeat would end `UNKNOWN` |
| Thousands of keys, as for posts | Not built. Each update rewrites the envelope, and 15 s at that rate are about 100 kB |
| **One key for each caller, and the epoch from which the list is whole** | Kept |

A caller's next update shows that it will not repeat the last, so twelve adders take twelve places at any rate. The tag's
epoch is in the clear. If it is no lower than the list's start, and the key is missing, the update was never made: `CONFLICT`,
which is final. Otherwise the answer is `WRONG_VERSION`, which settles nothing. The libraries report both as `CONFLICT` unless
an attempt went unanswered.

The order of refusals matters. With a stale tag always first, a loop on an object whose owner keeps saving would never hear
`OWNED`. So only the final `CONFLICT` comes before it, and an owner's write empties the list.

The native client seeded its random numbers with 32 bits, and Java's with the clock. Two processes with one seed would share
callers, and could be told `CONFLICT` of an update that was made. Both now take 64 bits from the system.

## Measured

Real hosts in three regions (`rtt: azure`), with all clients on 3 cores of a busy machine, one run each. The twelve adders are
three each in Java, C++, C# and HTTP. A fault kills or pauses a host of the object's cluster for 2.5 s or more.

| `bench/calls/run adders` | Faults | Acknowledged | Stored sum | `UNKNOWN` |
|---|---|---|---|---|
| One region, `rack`, 15 s, on 6 cores | 0 | 2,835 | 2,835 | 0 |
| The same on 3 cores | 0 | 1,880 | 1,880 | 0 |
| One region, `rack`, 45 s | 5 | 4,762 | 4,762 | 0 |
| Three regions, `cluster`, 45 s | 6 | 135 | 135 | 0 |

So a busy object is no faster than by taking turns: 125 to 190 a second in one region, and 3 across three. There 13 calls ran
out of time with `CONFLICT`. Shares are uneven. Each C++ adder made 785 of the first run's, and each other 32 to 81, because its
loop is paced only by polling and the adapter polls without a pause. Java and C# back off for up to 64 ms.

From `use` to an object at `jpn` (`update-far`), an update took a median of 184 to 193 ms with 100 B, 193 to 210 with 200 kB, and
313 to 620 with 4 MiB, over the four clients. The object stayed at `jpn`, as it did after `object write`.

**A migration** (`bench/calls/run migration`, nine hosts in three regions on 3 busy cores, one run) changed 100,000 saves from one
region in 66.5 s. None moved and none was wrong. The 300 that were owned were skipped, and no owner was told or evicted. By
activating each, 0.4.1 had pulled 66,665 into that region.

**Games that use none of the new calls** were not timed against a build without them, since hundreds of other changes lie
between. In one CPU profile of plain cycles (`bench/run --quick --only profile`, three hosts on 3 cores, some 5,000 samples
without the compilers), the checks for updates, patches, due times and closed classes had 0.24% of the hosts' time, and made no
garbage. Tests of a flag that the compiler has merged into their callers are not in that, nor is the client. A look gains one SHA-256.

## What the simulator showed

Players and traders now update, and the history's checker knows the call. Ninety seeds passed. No client learns at which seat
an update was made, so after any `--keep-older` the checker lets an update be undone. That is laxer than for writes.

Another seed failed `NO_EVICTION`, and I first suspected an update of passing an owner. The trace had none. A client was
closing, a joint claim heard of one loss and released its other object, and that release found the lease gone and called it
`SESSION_ENDED`. Any listener could have done the same. One method now names the cause.
