# Why a cycle is no cheaper than 0.4.1's

## The problem

The goal was 35 µs a cycle, from about 80, and 100 for a protected one, from about 300. **Both are missed.** After [the quick calls](quick-calls.md), `bench/run --quick --only cycles` gave this, in turn on 32 EPYC cores.

| | Cycles a core-second | Activation p99, ms |
|---|---|---|
| 76f23d58, release 0.4.1 | 13,290; 11,860; 15,480 | 29; 33; 28 |
| 80979e11 | 11,440; 12,560; 14,790 | 44; 41; 33 |

## Measuring

Whole runs differ by 10% or more, and these virtual machines count no instructions. Two methods did resolve 2 µs, both on a busy Xeon.

- **Switching** an option at random every 3 s, in running hosts. The tables give the medians of the turns.
- **Side by side,** for what cannot be switched: two labs at once, each one host with one replica and its generator on three cores. They change cores between rounds. That leaves out the backups.

## Where the time goes

`bench/run --only profile`, in turn on the EPYC machine. A third pair failed, as the sampling outlasted the generator. The rows overlap, and come from the second pair.

| µs a cycle | 76f23d58 | 7de6adda |
|---|---|---|
| All, in the two runs | 87.8; 79.5 | 81.6; 84.5 |
| Starting calls, with their reads and appends | 16.3 | 15.8 |
| Taking batches as a backup, with their appends | 7.7 | 8.7 |
| Taking acknowledgements, with commits and answers | 6.9 | 6.6 |
| The log's writer | 6.4 | 7.4 |
| Writing batches | 2.3 | 2.4 |
| Parsing | 1.8 | 2.1 |
| Garbage, KB | 16.6; 17.7 | 17.3; 15.0 |
| Activation p50 and p99, ms | 19, 34; 17, 36 | 17, 39; 18, 40 |

The kernel has about 21 µs in both. No method holds a loss of 5 µs. Yet the quick path does gain: switched off, a cycle on three hosts went from 81.1 to 86.6 µs, and from 60.5 to 65.5 on the loop, in 16 turns each. So either the later checks and hooks have taken that much in small pieces, or it is lost in the runs' spread. **That is not settled.** On one host with one replica the loop took 34.7 and 31.4 µs in 0.4.1, and 30.5 and 27.2 at 113d618c, so any loss needs backups or peers to show.

## What was kept

| Change | Gain by itself |
|---|---|
| **Fewer objects on a call's way** (7bc1be05) | The loop went from 33.1, 30.7 and 32.1 µs to 30.6, 27.2 and 29.7, side by side. A first part of it gave 30.0, 31.9 and 29.8 against 28.0, 30.5 and 27.1 |
| **A grant's question takes [the shortcut](convoys.md)** (6c80f20b) | A protected cycle went from 371 to 341 µs in one lab, and from 342 to 325 in another |

The first is several small things, which were not timed apart. A `Change` holds fields, where a commit made some twenty calls that could each go to any of eight types. A commit machine is its own tail. A call does not visit confirmations, short records or ruins that its shard lacks. A plain head is read and written with no protobuf stream. It adds 95 lines. Its gain does not show in whole runs.

## Waiting longer

A cycle makes eight runs to backups, and fewer batches would merge those of one shard. [One build](../experiments/spaced-batches/README.md) tried that.

| Three hosts, 4,000 in flight | µs | Packets | Thousand a second |
|---|---|---|---|
| As it was, in two labs | 76.7; 81.1 | 0.32 | 43.3; 42.0 |
| Signing rounds follow the loop's spacing (first lab) | 79.6 | 0.31 | 41.2 |
| Batches too, at once, twice and four times the spacing | 79.8, 79.5, 76.8 | 0.29 to 0.28 | 41.1 to 42.0 |
| Both at least 2, 5 and 8 ms apart (second lab) | 84.4, 75.7, 76.1 | 0.26, 0.21, 0.20 | 38.7, 40.3, 38.4 |

The generator was nearly full, so the rates say little. Even 8 ms saves only 6%.

| Protected, six hosts on five cores, 1,400 in flight | µs | Wake-ups |
|---|---|---|
| With the shortcut, in two labs | 341; 325 | 3.6; 3.8 |
| Batches 1, 2 and 5 ms apart (first lab) | 348, 352, 333 | 3.9, 3.7, 3.6 |
| The loop's turns 2 and 4 ms apart (second lab) | 329, 346 | 2.9, 2.6 |

With 4,000 in flight, and no shortcut, the same cycle took 232 µs and 1.3 wake-ups. So a protected cycle's cost depends much on the load, but waiting does not buy it: in a closed loop the rate falls instead. The record layer is about a sixth of that profile, with its reads.

## The result, which is worse

76f23d58 and 7bc1be05 in turn on the EPYC machine, with three hosts of four cores. The later commit has all other work of those days too. One lab ran the rows in order, with windows of only 3 to 7 s, and a new generator for each.

| | 76f23d58 | 7bc1be05 |
|---|---|---|
| 1 KiB: cycles a core-second | 12,170; 14,500; 14,250 | **11,480; 12,410; 11,770** |
| Thousand a second | 56.8; 61.5; 61.0 | **53.5; 53.0; 54.0** |
| Activation p99, ms | 30.0; 29.1; 27.9 | 31.0; 32.4; 30.5 |
| 64 B: cycles a core-second | 18,560; 15,280; 14,020 | 16,060; 16,280; 12,530 |
| 16 KiB: thousand a second | 11.3; 13.1; 12.5 | **9.0; 8.8; 8.7** |
| Activation p99, ms | 24; 23; 23 | **36; 38; 38** |
| 400 activations a second: the loops' µs for each | 3,000; 2,870; 2,810 | **3,150; 3,200; 3,260** |
| Local p50, ms | 2.32; 2.24; 2.21 | 2.37; 2.35; 2.45 |
| HTTP, a cycle's p50 at 1 KiB, ms | 7.1; 6.1; 6.4 | 6.6; 6.5; 8.2 |
| The same at 4 MiB | 83; 104; 82 | 90; 82; 116 |

**The cause is not found.** At 16 KiB the loops were under 60% busy, and the compilers took three times as long. There are two leads.

- **[Rests](spaced-turns.md).** Such a host uses 0.36 of its processors, so it counts as sharing them, and waits behind its own compiler could start rests. An earlier form of the rule never rested in 769 periods on a lone host with four cores.
- **[Patches](patches.md).** The client searches each state of 4 KiB or more for a patch, and these states have none. Below, its generator does spend 44 µs more on a cycle.

These ran side by side on one host, once each and barely warm; 0.4.1 is first in each cell. Write-and-release was not timed.

| | Cycles a second | The loop's µs | The generator's µs |
|---|---|---|---|
| 16 KiB | 6,467; 6,157 | 67; 71 | 59; 103 |
| TLS, 1 KiB | 20,521; 20,589 | 43; 41 | 21; 22 |
| 4 MiB | 36; 30 | 9,620; 10,900 | 11,400; 19,100 |

## Two later series

On a quiet machine, three runs each in turn:

| | 76f23d58 | e78688e4 |
|---|---|---|
| 1 KiB: cycles a core-second | 13,540; 13,900; 14,040 | 12,690; 13,600; 13,110 |
| Thousand a second | 57.8; 58.0; 58.5 | 56.8; 59.5; 57.4 |
| Activation p99, ms | 30.6; 26.8; 28.8 | 34.6; 31.4; 31.4 |
| The loop's µs for a cycle; the compilers' | 48.2 to 49.0; 2.5 to 3.1 | 46.8 to 49.1; 3.4 to 5.7 |

So the loop costs the same, and about half of the 6% is compiling, in runs of a minute.

**Rests are not the cause at 16 KiB.** e78688e4 did 14,340, 13,650 and 12,800 cycles a second, at a p99 of 21 to 24 ms. With rests taken out it did 13,950, 13,680 and 13,950, at 20 to 21 ms. The other sizes were level too.
Both are above what either build did in the series before, so its 30% did not repeat. But 76f23d58 was not in this one.

## Wrong guesses

- **Longer request numbers push heads out of `RecentHeads`.** Writes and releases spend under 0.6% on reading heads from the log.
- **The quick path gains too little to keep its 400 lines.** The profiles suggested 2 µs, and the switch showed 5.
- **The p99 has one plain cause.** On one host both builds had 29 to 31 ms.

## What could reach the goal

In the profile of one host, about a fifth of the loop is spent at the first reads of a shard's objects, and a tenth at those of index rows. Tables would remove part of the first, perhaps 3 µs; they were not built, nor was a flat request, which could save 1. [Prefetching](../experiments/call-lookahead/README.md) has failed four times.

The kernel and the store take over half of a cycle, so no change above the store can halve it. By estimate, 35 µs needs the unit of replication to be a turn's block for a set of members, with one position, one vouch and one question, and backups that index it later. That changes the log and recovery.
