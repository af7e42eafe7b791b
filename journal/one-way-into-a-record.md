# One way into a record, and one object for a call

## The problem

A primary had eight ways to commit, and a seat's records eight ways in. Each caller had to remember which checks went with
which: the countersignature, the limit on isolation, securing a short record, the era's fence. Two arguments were hidden: a field that
changed the next commit, and a false refusal that stood for a doubt. From the socket to the log a write passed 42 frames, since each layer
handed a lambda down and wrapped the result in another `Async`.

## What picks the checks

| Option | |
|---|---|
| One `commit(Change)` that makes every check | Half of them must come before the record is read (inheriting, securing, the fence), and a read has no change |
| **Two sealed types: `Access` for entering a record, `Change` for a shard's commit** | Chosen. A step of a transfer took one more `Access`, and no check of its own |

The limit on isolation is checked at the commit or confirmation, and not on entering. Otherwise a stale write on a host that is
cut off would be `UNAVAILABLE`, where it can be told `STALE_EPOCH`.

## What a call costs

Three hosts flat out, sampled with async-profiler on a machine that was busy with other work, where a whole cycle took 78 to 180 µs. So only
shares mean anything, and they were taken once each, while other layers were changing too.

| | Gateway, ownership, record and work, as a share of the hosts' CPU without the compiler |
|---|---|
| Before | 10.4%, of which the chain of `Async`s after a commit was a sixth, and the key locks a ninth |
| `ObjectCall`, `RecordTurn`, one table of locks, one object for each `map` | 9.8% |

On a quiet EPYC machine it was 8.4 to 9.8% in three runs, or about 7 µs a cycle against a budget of 3; parsing heads was the most, at 1%.
The parts were not measured apart, and the first row has 0.7% for reading leases, which the cluster's view took out. So **no gain is shown**. **The guess that the 42 frames were the cost was wrong.** They were about a fifth of this layer. The rest is
first touches: the request, the shard's handle, the lock's slot, the ended activations, and after the commit the call's own objects. A miss that is taken
out of one method mostly turns up in the next that reads the same object.

| Not built | Why |
|---|---|
| A flat head in place of `Head` | Parsing and building heads is about 1.5% of a cycle, and 46 files read them. A second form for the usual calls would be a second copy of the rules |
| A ceiling on each session's ended request numbers, so that a new claim reads no table | About 0.6%, inside the rule against late copies |
| Leaving a standby's confirmation to the record's next change | It would save a third of the commits at home with `survive: cluster`. But after a failover every such record would need a standby before it could be shown |

## Prefetching for calls, again

Since first touches are the cost, [32 waiting calls took each step together](../experiments/call-lookahead/README.md). Each slice of calls drew one of three ways at
random, and the table has the median time to start a call. The rows were touched by an earlier form of the patch's code.

| µs | None | The request and the shard's objects | The index row and recent head too |
|---|---|---|---|
| Busy machine, one run | 5.65 | 5.47 | 5.25 |
| Quiet machine, three runs | 6.08; 5.11; 4.98 | 6.31; 5.27; 5.18 | 6.44; 5.30; 5.25 |

It gains 7% of a start where other work empties the shared cache, and **loses 4 to 6% on a quiet machine**. Dropped for the third time.

## A grant behind a save

A save commits after a second round, and entries commit in order. So a grant waited for any save ahead of it in its shard. Now its owner is told
once every member has synced it, and the key stays locked until it commits. In the simulator, with syncs of 20 ms and a save sent just before
each grant, the grant took 1.80 times as long as alone, and now takes 1.57 (30 rounds, one seed). I had expected about 1. What is left is probably the sync that the
save has already begun.

## Watching a call to another cluster

Each such call looked at its contact every 20 ms, though nothing could be concluded before the round trip and 150 ms more. Under load with
`survive: cluster` that was the dearest method of this layer, at 5% of it. The first look now comes when the call is overdue. The gain was not measured.

## All of a cycle

By `bench/run --quick --only profile` at commit cae69de8, and `profile-nine` at f60606c8: one run each, on 12 cores of a busy machine, so only shares mean anything.

| µs a cycle | Three hosts | Nine |
|---|---|---|
| The store; the disk, with its kernel | 17; 18 | 26; 40 |
| Replication and shards | 17 | 25 |
| Sockets and loops; their kernel | 10; 9 | 33; 38 |
| Gateway, ownership, record, move and work | 10 | 14 |
| The controller, mostly countersigning | 3 | 13 |
| Compilers; collector | 11; 2 | 74; 2 |
| All | 100 | 277 |

No method between the socket and a commit takes over 1.4 µs of the 100. Reading requests is 0.9, writing answers 0.65, and parsing heads 0.8.
So reading frames in place (`Framed`) and writing answers flat (`FlatAnswers`) can each gain under 1 µs, which no run here could show.
Flat requests, flat heads and reused calls were not built. They would take most of these layers' 12 KB of a cycle's 20 KB of garbage, but collecting all of it now costs 0.4 µs.
On nine hosts the cost is in events: six times the packets, and four times the flushes.

## Where `survive: cluster` goes

On 60 virtual machines the shards' thread was the limit. In three hosts' profiles the copies had no hot spot of their own. Reading the log took 12% of that thread, and sending 7%.
The standby's two checks of its seal took 4%, watching forwarded calls 2%, and starting confirmations 1%. So the cost is in the design: a second save on three replicas,
a hop through the contact, and a third commit. Routing copies straight to their primary, and leaving confirmations to the next change, are still to be raced.
