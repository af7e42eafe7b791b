# The performance of 0.5.1

A model timed 86de6564 (new) against release 0.5.0, 6a788332 (old). Later commits of 0.5.1 were not timed.

- **128 callers who wait for each answer lose 23%,** where 5% was the bound. Eight lose nothing that can be measured.
- An activation in the dense lab takes about a quarter less CPU and packets, and a fifth fewer bytes. **It misses all three goals.**
- Flat out, a plain cycle takes 5% less CPU and a protected one 10% less. The plain one's p99 is a fifth longer.

## Method

The commits took turns, three times each, the old one first, on an otherwise idle virtual machine of 32 cores (AMD EPYC) with one disk. Each used its own load generator and clients.
The first two sections ran on one such machine, and the last two on another. Every lab had fresh hosts, every answer was checked, and no load saw a refusal. Semicolons part runs, in their order.

`fixed-rate` is the script in [scripts.patch](../experiments/resting-to-make-room/README.md), in the form that it had before that patch. Its CPU is all hosts' µs, less the compilers. Its bytes and flushes are the whole disk's, and its packets include the game servers'.
Its p99 is here that of the worst 5 s. Waits are in ms.

The first machine's cores waited longer for its host in the new commit's runs: 62; 57; 12 s in all, against 5; 17; 7. That is at most 1% of their time, but it is not known in which lab it fell. On the second machine it was at most 3.2 s.

## The dense lab

`profile-dense`'s ten hosts, in two regions, had 14,300 activations a second. After 30 s of load, each run had two windows of 10 s.

    fixed-rate --lab dense --warmup 30 --seconds 10 14300 14300

| For an activation | Old | New | Medians | Goal |
|---|---|---|---|---|
| CPU, µs | 1,180, 824; 1,003, 838; 894, 951 | 786, 649; 797, 596; 609, 687 | 923 to 668 | 550 |
| The compilers' besides | 200, 87; 237, 67; 224, 69 | 208, 92; 208, 68; 192, 92 | | |
| Packets | 17.0, 13.2; 13.1, 12.4; 13.1, 15.2 | 10.0, 9.8; 9.9, 8.9; 9.9, 10.8 | 13.2 to 9.9 | 8 |
| KB written | 59, 39; 48, 37; 39, 47 | 37, 33; 36, 32; 34, 38 | 43 to 35 | 30 |
| Local median | 8.7, 25; 15, 28; 26, 16 | 16, 27; 19, 49; 26, 13 | 20 to 22 | |
| Local p99 | 45, 135; 112, 141; 82, 287 | 62, 105; 45, 111; 103, 46 | 124 to 83 | |
| Write's median | 22, 67; 39, 76; 74, 43 | 40, 65; 46, 127; 65, 32 | 55 to 55 | |
| Flushes | 0.18, 0.07; 0.13, 0.06; 0.07, 0.11 | 0.29, 0.13; 0.23, 0.06; 0.12, 0.37 | | |

In CPU and packets, every new window beats every old one. In bytes the ranges just overlap, and the waits lie within the noise.

Windows with long waits had few flushes, so the disk probably stalled. That gathers work by itself, and flatters both commits. In the three windows of each with a median under 20 ms, the old one took 951 to 1,180 µs and 47 to 59 KB, and the new one 687 to 797 µs and 36 to 38 KB.

## Callers who wait for each answer

Three hosts had 40,000 objects.

    fixed-rate --lab cycles --objects 40000 --warmup 20 --seconds 15 128
    fixed-rate --lab cycles --objects 40000 --warmup 17 --seconds 10 8

| | 128: old | New | 8: old | New |
|---|---|---|---|---|
| Cycles a second | 12,374; 13,406; 14,114 | **10,346; 9,966; 10,655** | 948; 1,026; 1,028 | 981; 1,024; 1,013 |
| Activation's median | 2.56; 2.45; 2.32 | 2.98; 3.12; 2.94 | 2.26; 2.05; 2.08 | 2.16; 2.10; 2.13 |
| Its p99 | 6.8; 6.2; 6.4 | 8.3; 8.5; 7.5 | 6.5; 6.1; 5.1 | 6.1; 6.8; 5.3 |
| Write's median | 4.86; 4.61; 4.09 | 5.89; 5.89; 5.63 | 3.71; 3.20; 3.33 | 3.46; 3.33; 3.39 |
| CPU for a cycle, µs | 359; 333; 318 | 354; 358; 360 | 3,287; 2,848; 2,871 | 3,030; 2,929; 2,837 |
| Packets | 6.7; 6.6; 6.7 | 7.0; 6.6; 6.9 | 26.3; 26.0; 25.8 | 26.2; 25.9; 25.7 |
| Flushes | 0.45; 0.46; 0.46 | 0.58; 0.58; 0.59 | 6.8; 7.2; 6.9 | 7.5; 7.1; 7.2 |
| KB written | 18; 19; 19 | 12; 12; 12 | 94; 107; 94 | 101; 95; 95 |

With 128, the pairs lose 16%, 26% and 25%. The last pair's cores waited about equally for the host.

**The cause was not traced.** The [trials of rests](resting-to-make-room.md#when) take only 3% of the time, and steady rests should have cut the packets, which did not fall.
A cycle has over a quarter more flushes and a third fewer bytes, which points rather to [the store's new way of writing](writing-less.md). That is an inference.

## Flat out

    bench/run --quick --json --only cycles
    fixed-rate --lab survive --objects 64000 --warmup 20 --seconds 10 4000

The second is `survive`'s six hosts with half its objects. Only the first's CPU includes the compilers.

| | `cycles`: old | New | `survive`: old | New |
|---|---|---|---|---|
| Cycles a second | 64,290; 64,240; 57,540 | 64,970; 69,810; 64,770 | 28,702; 29,737; 29,526 | 29,238; 32,135; 31,451 |
| CPU for a cycle, µs | 70.7; 69.3; 76.3 | 67.3; 64.0; 67.7 | 281; 273; 277 | 250; 249; 248 |
| Activation's p99 | 27.7; 29.6; 32.4 | **36.4; 34.8; 35.3** | 73; 57; 62 | 60; 57; 54 |
| Write's median | | | 86; 84; 86 | 82; 76; 78 |
| KB written | | | 18; 18; 18 | 13; 13; 13 |

The ranges are apart for both labs' CPU and for the plain p99, though the plain CPU's gain is smaller than the old runs' spread. The rates' gains lie within the noise.

## Each interface

These are the saves of `bench/calls/run patches`, one at a time on three fresh hosts, by [the earlier script](cost-of-0-5-1.md#method). A wait is the run's median, and CPU is all hosts' ms for a save, with the compilers. A ratio is the new median over the old.

| Client | Saved | Wait, old | New | Ratio | CPU, old | New | Ratio |
|---|---|---|---|---|---|---|---|
| Java | 100 B | 4.1; 5.8; 4.1 | 5.1; 4.6; 3.3 | 1.12 | 13.7; 16.1; 15.8 | 11.2; 15.9; 9.4 | 0.71 |
| Java | 8 B of 200 kB | 11.1; 9.9; 8.3 | 11.7; 9.5; 7.9 | 0.96 | 33.0; 16.5; 14.2 | 23.3; 23.8; 18.3 | 1.41 |
| Java | all of 200 kB | 10.2; 8.5; 8.9 | 10.6; 8.1; 8.9 | 1.00 | 38.8; 22.8; 36.0 | 20.3; 23.2; 17.5 | 0.56 |
| C++ | 100 B | 2.8; 3.0; 2.6 | 3.8; 4.0; 3.3 | 1.36 | 8.7; 11.2; 8.1 | 10.9; 10.9; 10.3 | 1.25 |
| C++ | 8 B of 200 kB | 9.8; 11.6; 9.4 | 14.7; 10.8; 12.5 | 1.28 | 16.3; 24.0; 17.5 | 18.8; 15.3; 19.5 | 1.07 |
| C++ | all of 200 kB | 10.2; 12.0; 8.4 | 11.8; 13.2; 10.2 | 1.16 | 12.8; 17.2; 9.7 | 10.7; 12.0; 14.3 | 0.94 |
| C# | 100 B | 2.4; 3.2; 2.8 | 3.6; 3.2; 2.8 | 1.14 | 5.8; 6.7; 7.2 | 7.8; 6.8; 5.0 | 1.01 |
| C# | 8 B of 200 kB | 5.9; 7.0; 5.6 | 7.6; 7.2; 6.0 | 1.22 | 11.3; 11.3; 9.7 | 10.7; 11.5; 9.8 | 0.95 |
| C# | all of 200 kB | 5.3; 6.1; 5.4 | 7.8; 6.8; 6.1 | 1.26 | 12.2; 17.8; 10.0 | 24.2; 10.8; 9.3 | 0.89 |
| HTTP | 100 B | 4.9; 5.6; 3.6 | 4.9; 5.7; 4.0 | 1.00 | 16.0; 17.9; 9.8 | 11.5; 14.9; 9.6 | 0.72 |
| HTTP | 8 B of 200 kB | 7.8; 10.6; 8.0 | 8.0; 11.2; 7.3 | 1.00 | 18.7; 22.0; 17.3 | 17.3; 24.3; 13.5 | 0.93 |
| HTTP | all of 200 kB | 9.2; 9.3; 6.9 | 8.4; 10.8; 7.1 | 0.91 | 16.7; 17.3; 10.7 | 16.3; 15.7; 8.3 | 0.94 |

The ratios' geometric means are 1.11 for the wait and 0.92 for CPU. Only one row's ranges are apart: C++'s wait for 100 B. One such among 24 comparisons is what chance gives, and the rows share their hosts.
But the earlier timing also found these cold saves 9% longer, so a loss of that size is likely. Warm ones [cost the same](cost-of-0-5-1.md#side-by-side) then. Both commits' clients sent the same bytes.

## Not timed

States of 4 MiB, saves across regions, warm saves through each client, `together`, `light-load`, TLS, other numbers of waiting callers, and hosts on separate machines.

## Why 128 waiting callers lose

`418deb18` was raced against itself with `Inflow.isHeavy` always false, in turn on 20 cores of another machine. It made 10,275 and 9,274 cycles a second as shipped, and 12,215 and 10,964 without heavy logs.
A write's median fell from 6.3 and 6.4 ms to 5.1 and 5.8, and the bytes rose from 12 KB to 19 and 20. So **the heavy log's two syncs in a row cost these callers about 16%**, which is most of their loss.

A log turns heavy by its rate alone, though its host has room and its callers wait for each answer. The loop's [trials](resting-to-make-room.md) already tell such callers apart, so a log could be heavy only while its loop rests for room. That is not tried.
