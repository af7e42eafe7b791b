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
| It rests 1 ms | | | | | 2,770 | 25.2 | 59 |
| It rests for twice as long as it worked, up to 2 ms | | | | | 2,720 | 29.1 | 76 |
| Syncs 2 ms apart | | | | | 3,010 | 27.1 | 69 |
| A rest of 1 ms, and syncs 3 ms apart | | | | | 2,730 | 25.5 | 65 |

**Three hosts flat out**, on a busy machine, with 16 turns of 0.35 s for each option. One standard error is about 3 µs.

| | µs a cycle | Cycles a second | Syncs a second on each host |
|---|---|---|---|
| Shared syncs and lingering | 94 | 40,600 | 744 |
| Nothing waits | 91 | 40,900 | 822 |
| The clients' thread rests 2 ms | 96 | 38,400 | 699 |
| **That, and syncs 2.5 ms apart** | **82** | **43,800** | 329 |
| Those, and the core rests 1 ms | 80 | 44,500 | 321 |
| 3 ms, 4 ms and 2 ms | 78 | 43,500 | 217 |

## The choice

Each kind of waiting is free at one load and dear at the others, so a host must tell its load.

**A wrong guess** was to go by how long the core's thread works without a break: 0.13 ms at 133 a second, 0.64 at 450, and 3.5 flat out.
But callers that wait for each answer move in waves, which make long turns and leave the thread idle in between. So the next try went by the thread's busy share.
Three hosts on a busy machine, switched as above; cycles a second, and µs a cycle:

| Cycles in flight | 150 | 600 | 4,000 |
|---|---|---|---|
| Nothing waits | 4,330; 318 | 19,300; 152 | 42,400; 88 |
| Rests and spacing, by the turns' length | 3,630; 375 | 17,700; 169 | 48,100; 77 |
| **Spacing alone, while the thread is over 75% busy** | 4,440; 280 | 19,200; 156 | 48,100; 80 |

`host.net.Gathering` does the last, from 80%. If its waits leave the thread idle, they shrink. It needs no rate that would suit only one machine, no mark on a
message, and no rule for a lone caller. The core's own rest went, though it saved 12% at 450 a second: it shortened no wait.
The first form of the clients' rest could also keep them from being read, as Netty skips the sockets when a task has come meanwhile.

The price is the 12% that patient batches saved at the light load. They are [an experiment](../experiments/patient-batches/README.md) now.

## Against release 0.2.0

Twenty machines as above, the release first and then this design; one run of 15 to 24 s for each row, with no refusal or wrong answer. They lost less time to other
tenants in the later runs, so the waits flatter the new code; the second CPU column leaves that time out. The new hosts' compilers were still at work, with 0.2 ms of the process's share.

| For each host | Machine, µs | Less stolen time | Host process | Packets | Flushes | Local p50, ms | p99 | Write p50 |
|---|---|---|---|---|---|---|---|---|
| 133 a second, 0.2.0 | 9,350 | 7,700 | 2,210 | 32.2 | 6.1 | 12.0 | 41 | 11.6 |
| Now | 8,250 | 7,120 | 2,650 | 24.7 | 6.2 | 10.4 | 32 | 9.9 |
| Now, with write-and-release | 8,000 | 6,790 | 2,340 | 20.8 | 6.1 | 7.7 | 23 | 7.4 |
| 400 a second, 0.2.0 | 3,910 | 3,170 | 1,000 | 20.0 | 1.5 | 27.1 | 88 | 26.2 |
| Now | 3,720 | 3,060 | 1,000 | 18.3 | 2.1 | 18.6 | 57 | 17.7 |

The goals, half of the CPU and three times the rate at a p99 of 20 ms, are missed. Neither build has that p99 on these machines even at the light load.
The packets that went were bare acknowledgements on links that carried one direction: 8.3 for an activation, now 0.1.

Flat out, by `bench/run --quick --only cycles` on a quiet machine, alternating and with no ahead-of-time cache, 0.2.0 gave 16,600, 18,900 and 19,600 cycles a core-second, and
this design 21,600 and 19,700; a third run was cut off by its time limit. They made 74,000 to 88,000 and 79,000 to 87,000 cycles a second. So the earlier loss is gone, and a gain of about a tenth is likely but not proved.

**The Java client's benchmark** ran against both builds at the same moment, on the same overloaded cores, since runs in turn differed threefold. In six pairs, a lone caller's rate was
0.93 to 1.01 times the release's. With 1,000 callers it was 0.84 to 1.07, and 0.55 in one cold start. So this design may be a few percent slower there. The cause was not traced.

## What is left flat out

A cycle has to make nine log entries and put 4.1 KB on disks, and its state is copied some twenty times. With hundreds of calls to a batch it needs
well under one system call. By judgement that is 5 to 8 µs, against the 46 to 51 measured. Stacks sampled with async-profiler, in one host on the busy machine, show no one cause:

| | Share of the host |
|---|---|
| Starting calls: their shard, key lock, index row and record, then the entry | 27% |
| Backups: parsing, appending and the index | 15% |
| Commits and answers | 13% |
| Building and sending batches | 9% |
| Compaction; starting writes, with their parity | 2.5% each |
| The clients' thread; the disk threads | 14%; 10% |

No Java method has over 2.5%, and the dearest lines are the first reads of a row or of one of 1,024 shards' objects. So [the earlier finding](speed-cycles.md#removing-the-causes) stands:
the cost is waiting for memory, and even a build with no store and 24 shards gave only 28,500. A call for many objects would still visit each one's shard and row, so none was added.

- **The state's bytes are not the cost.** With 64 B in place of 1 KiB a cycle took 50 µs, not 63.
- **Writing large frames in pooled pieces** was to spare Netty's zeroing of each, a tenth of the profile with 4 MiB states. Side by side it gave 65.1 ms a cycle against 65.4, and was dropped.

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
