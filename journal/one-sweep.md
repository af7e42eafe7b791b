# One sweep of a shard, and which limits are not the pacer's

## The problem

A review counted ten limiters, seven batchers and ten ways to copy records, and estimated that one token bucket, one batcher and one transfer of a hash range would remove 1,000 lines or more.
[`Headroom`](headroom.md) was meant to be that one pacer, and the core grew when it came. Each candidate was read again with one question: does the pacer, or `Pass`, already do its job?

## What went

| Was | Is |
|---|---|
| A restore's clearing: its own scan on the serving thread, and its own window that halved at a refusal | A chore of `Pass`, which awaits its reads and has the one window |
| `Notices`, a class for one chore | A chore |
| `Slices`, built by each caller | `WorkScheduler.startAll` |
| A second path for garbage whose key was locked | The sweep is refused, and comes again |
| A second path for clearing one note of a missed copy | It joins the next batch |
| A manner of work that differed only in its floor | Each class has a floor |

**A wrong guess:** that the clearing could take a handover's 32 records a step. With disks of 60 ms its steps took over a second, the window shrank to two, and `AcrossARestoreTest` took 100 s for its minute. Chores that read no state now take 128.

## What stays, and why

| | |
|---|---|
| `Pace`'s window | It bounds what waits at the *receiver*, as TCP's does. A share of the sender's thread cannot: 450 senders at the least share still fill a small heir's heap |
| The repair throttle | An operator's limit in bytes |
| `Ramp` | It paces placements for a whole cluster, and not a thread |
| `Coalesced`, `Paced`, `Pulse`, `Backlog` | They differ in *when*: after a delay, at once unless resting, on the wall clock, after the input at hand. One class with four modes would be about 30 lines shorter, by reading, and harder to use |
| Import beside bequests | Bequests, shipping and re-protection already share `Pass`, and all four share parcels. An import reads a file and no shard, so it has no scan or cursor to share |
| Progress in memory | A stored cursor adds lines and a format. It would spare a new primary one scan of one shard |

So the estimate was several times too high: the part that could be shared mostly was.
