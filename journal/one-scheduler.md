# One scheduler for a host

## The problem

Clients' calls, copying, handover and compaction each took their own share of the thread, and six budgets their own
share of the heap. Nothing bounded either sum. Rebuilding a rack at 80% load once made the p99 86 times steady, and a
host with a 64 MiB heap died of its index at about 395,000 objects, and again at each start.

## Background work

| Option | |
|---|---|
| A share that falls from a third to a 25th as the lag goes from 1 to 16 ms | [What there was](repair-at-peak.md). At 80% load the threads are 90 to 95% busy with a short lag, so it took too much until there was a queue |
| A share steered toward a target lag | The right target depends on the machine and the load. Not built |
| **One slice of 100 µs a turn, for all classes together, and a floor for each** | Chosen. A turn lasts its fixed costs over the share that calls leave, so a fixed slice lengthens it by the same factor at any load |

`repair-at-peak`'s procedure with 1.2 million objects at a fixed 36,000 a second, on a quiet machine of 32 cores, with no
ahead-of-time cache. Three runs each, alternating; the first 20 s of the repair were watched, and its length is extrapolated.
The new build also had the shared syncs of that day, and the two were not measured apart.

| | Worst 5 s over steady | Steady p99, ms | Repair, s | Calls shed |
|---|---|---|---|---|
| `e645d46` | 24, 1.6, 53 | 34, 29, 25 | 33, 27, 39 | 26,000; 0; 40,000 |
| `42daa7d` | 1.8, 1.4, 1.8 | 29, 22, 26 | 35, 31, 32 | 0 |

So the large figures were a cliff: once a host sheds, a refused call waits 200 ms and more. **The goal of 1.5 was met in
one run of three.** The worst seconds that remain mostly have more collecting in them, which was not followed up. The hosts and the load
together used 7% more CPU, within the spread; the clients' loop no longer stands still when the core is busy, and took 50% of a core against 30%.

A wrong guess was that copying's own steps are the cost. In a profile they were 8% of the thread. What they add to the
log makes compaction run, so that now pays into the same account.

## Overload

The scheduler alone changed nothing here. On eight-core machines with a core for each host, wherever the search found
a greatest load of 18,000 or more, a burst was served at 58 to 63% (new) and 72% (old), and took 5 to 13 s to pass. The
generator was short of CPU in those runs too. Grants swung between 2,000 and 39,000 a second.

An [earlier entry](speed-overload.md#following-the-slow-seconds) cleared the first second's admissions of blame. They do matter: a claim is
cheap and its writes come later, so a host with empty queues takes twice what it can carry, and then grants nothing for two
seconds. `WorkSchedulerTest` has this with no disk and no collector. `ClaimQuota` held claims to an even rate instead, [until it was deleted](no-claim-quota.md).

Twelve such machines each ran one burst with it and one without, in either order, on the same hosts:

| Median, and range | Without | With |
|---|---|---|
| Served until normal, of the greatest load found | 92% (62 to 193) | 92% (81 to 193) |
| Granted in the burst itself | 110% | 103% |
| Normal within 3 s | 6 of 12 | 11 of 12; the median is 1 s |
| Write p99, ms | 500 (236 to 2,064) | 330 (176 to 492) |
| Holds lost | 0 | 0 |

The search for the greatest load is coarse and sometimes ended far too low, hence the shares over 100%. **Five runs of twelve are
under 90% either way**, and on the machine that was never really overloaded, one rush cost a sixth of the burst's grants. It was kept
for the worst case and the recovery.

Its first version raised the rate quickly while the thread was idle, and swung as before: the thread is idle just because the
writes have yet to come.

## Memory

The account is of counts, not of the collector's readings, which include garbage and cannot be simulated. A row is 64 bytes,
and a heap histogram gave 1.8 KB for a shard and its primary. A real host with `-Xmx64m` now refuses at about
146,000 objects with their names, with 39 MB live against 25 MB accounted and 16 MiB allowed for the rest, and restarts with 35 MB.
That is under half of where it died. The rest is for calls under overload, the collector, and a substitute's growth.

Treating a full heap like a full disk would have stopped every save. Only new records need memory, so members
tell their primaries a level, and only those are refused. A shard's own marks are exempt, or nothing could be deleted.

## What was not done

The core is not shorter. `core.work` and its three adapters are about 1,280 lines, in place of 660; most of the growth is the account of memory, the floors, the quota and the timings' relations.
`Arrears`, the operator's rate for repair, the planner's budget and the controller's `Strain` are still apart from it, and `Timings`
has only the waits that relate to the leases.
