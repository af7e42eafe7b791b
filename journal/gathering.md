# Gathering by load

## The problem

[Shared syncs](shared-syncs.md) and [lingering](sharing-packets.md) took a write's median from 1.7 ms to 6.5 at a light load, and
did nothing flat out. They held work back by its kind, on hosts that had time to spare.

## Options, switched on running hosts

Whole runs differ by more than these gains, so a throwaway build switched among the options in one lab.

**Twenty virtual machines** of two cores, a host on each, the standard workload; five turns of 3 s for each option at the light
load, and four at the heavier. CPU is the whole machine's time that was not idle, for one activation with its writes and release.
The network is a tunnel on the same cores. The light run came second, while hosts still moved replicas back after the other.

| | 133 a second on each host: CPU, µs | Packets | Flushes | Local p50, ms | 450 a second: CPU, µs | Local p50 | p99 |
|---|---|---|---|---|---|---|---|
| Nothing waits | 8,920 | 27.3 | 6.9 | 9.0 | 3,150 | 25.6 | 64 |
| Shared syncs | 8,440 | 27.2 | 3.7 | 9.3 | | | |
| Shared syncs and lingering | 7,850 | 23.6 | 3.9 | 8.5 | 3,010 | 22.5 | 59 |
| The core rests 0.4 ms (0.5 at 450) when it runs out of work | 8,190 | 25.6 | 4.7 | 11.2 | 2,920 | 24.6 | 61 |
| **It rests 1 ms** | | | | | **2,770** | **25.2** | **59** |
| It rests for twice as long as it worked, up to 2 ms | | | | | 2,720 | 29.1 | 76 |
| Syncs 2 ms apart | | | | | 3,010 | 27.1 | 69 |
| A rest of 1 ms, and syncs 3 ms apart | | | | | 2,730 | 25.5 | 65 |

**Three hosts flat out**, on a busy machine, with 16 turns of 0.35 s for each option. One standard error is about 3 µs.

| | µs a cycle | Cycles a second | Syncs a second on each host |
|---|---|---|---|
| Shared syncs and lingering | 94 | 40,600 | 744 |
| Nothing waits | 91 | 40,900 | 822 |
| The clients' thread rests 2 ms | 96 | 38,400 | 699 |
| That, and syncs 2.5 ms apart | 82 | 43,800 | 329 |
| **Those, and the core rests 1 ms** | **80** | **44,500** | 321 |
| 3 ms, 4 ms and 2 ms | 78 | 43,500 | 217 |

## The choice

Each kind of waiting is free at one load and dear at the others, and one reading tells the loads apart: how long the core's thread works
before it runs out of work. That was 0.13 ms at 133 a second, 0.64 at 450, and 3.5 flat out. So `host.net.Gathering` has the thread rest from 0.4 ms,
and spaces syncs from 1 ms. It needs no rate that would suit only one machine, no mark on a message, and no rule for a lone caller.

The price is the 12% that patient batches saved at the light load. They are [an experiment](../experiments/patient-batches/README.md) now.

## The floor at a light load

On the same machines, with no host running, a small C program made up to a thousand events a second on each.

| | Whole machine, µs |
|---|---|
| A thread wakes from a timer | 25 |
| A packet of 200 bytes, sent and received, with its wake-ups | 255 |
| A write of 4 KiB and its `fdatasync` | 260 |

At those prices the 27.3 packets and 6.9 flushes of "nothing waits" come to 8,760 µs, of the 8,920 measured. So the cost is the count.

| Packets that hosts send for an activation, by TCP's counters over that whole run | |
|---|---|
| Answers to game servers | 4.2 |
| Batches and their answers, with beats, leases and the controller's log | 15.6 |
| Bare acknowledgements to game servers | 0.9 |
| Bare acknowledgements to hosts | 3.1 |
| More of those, on pairs of links that each carried one direction | 2.1 |

The last row was a fault. A host that knew a seed by a name and by its address dialled it twice, and the seed kept answering on the first link. It now follows the one in use.

Half of the cost would be about 14 packets and 3 flushes. But the 4.2 calls need 21 packets unless they wait for company, and the next
batch to the same peer is 15 ms or more away. So **half cannot be had without waiting**, or without fewer calls.

| Not built | Why |
|---|---|
| A release rides on its shard's next batch | It may be answered only once it commits, so its caller would wait 50 ms. Write-and-release saves that commit, and two packets more, with no wait |
| Passing a batch from one backup to the other | It saves one message in four, and adds a hop to every grant. A primary could no longer tell which backup is slow |
| No wake-up for a primary's own sync | Four wake-ups of 25 µs, in 8,900 |
