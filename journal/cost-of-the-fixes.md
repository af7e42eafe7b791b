# What the fixes of 0.3.1 cost

Against 0.3.0, the main job does 54% fewer cycles per core-second. When a rack is killed, the longest write takes 0.76 s where it took 0.47 s,
and the repair takes 33 s where it took 1.6 s. Before that loss, the local p99 is 77 ms where it was 11. These are medians of three runs.
For each, every new run was worse than every old one. None is traced to its cause, and [a fix for the repair](bugs/overload/slow-repair.md) did not shorten it.
On six clusters, the steady p99 is 17 ms where it was 8, and a live retirement takes 0.78 s until a grant where it took 0.51.

Since [acf7ada8](#the-main-job-at-acf7ada8), a write takes two syncs and three round trips in a row inside its cluster
([why](bugs/recovery/rebuild-revives-dropped-write.md)).

## Method

Old is 26dc97f (0.3.0), and new is the commit in each heading, latest first. Each was built with `bin/tenure --help` and ran its own `bench/run`, whose sections here are the same in both.
They ran in turn, old first, three times each, with no warm-up run. Each section had a fresh virtual machine with 32 AMD EPYC cores and 126 GiB that ran nothing else,
on hardware shared with other tenants. The first pair of a section takes about a minute longer from start to end than the others. No run is left out.

## A dark cluster's retirement at 06516ff8

`bench/run --quick --json --only outage`. Nothing was evicted. Waits in ms for the worst 5 s are the printed ratio times the steady p99.

| Figure | Old, runs 1 to 3 | New, runs 1 to 3 | Median, old | New |
|---|---|---|---|---|
| Until the request is accepted, s | 0.59, 0.60, 0.59 | 0.76, 0.77, 0.76 | 0.59 | 0.76 |
| Until a grant at the heir, s | 22.6, 22.6, 22.6 | 22.8, 22.8, 22.8 | 22.6 | 22.8 |
| Until the handover ends, s | 27.2, 27.2, 27.2 | 27.5, 27.5, 27.5 | 27.2 | 27.5 |
| Records inherited | 1,040, 1,064, 1,036 | 995, 992, 1,029 | 1,040 | 995 |
| Steady local p99, ms | 14.1, 8.5, 8.5 | 17.9, 15.3, 14.5 | 8.5 | 15.3 |
| Worst 5 s before the cut, over steady | 1.10, 1.27, 1.09 | 1.09, 1.12, 1.04 | 1.10 | 1.09 |
| Worst 5 s while it is dark, over steady | 0.83, 1.16, 1.37 | 1.28, 1.23, 1.12 | 1.16 | 1.23 |
| Worst 5 s of the retirement, over steady | 2.27, 2.29, 2.02 | 1.98, 1.77, 2.50 | 2.27 | 1.98 |
| The same in ms | 32, 20, 17 | 35, 27, 36 | 20 | 35 |
| CPU of the whole run, s | 2,149, 1,737, 1,701 | 2,626, 2,178, 2,158 | 1,737 | 2,178 |
| Time that the machine's cores waited for the hardware, s | 14, 29, 6 | 95, 5, 4 | 14 | 5 |

## An add and a live retirement at 06516ff8

`bench/run --quick --json --only change`. Nothing was evicted.

| Figure | Old, runs 1 to 3 | New, runs 1 to 3 | Median, old | New |
|---|---|---|---|---|
| Until the retirement is accepted, s | 0.44, 0.45, 0.45 | 0.61, 0.60, 0.62 | 0.45 | 0.61 |
| Until a grant at the heir, s | 0.51, 0.54, 0.51 | 0.79, 0.75, 0.78 | 0.51 | 0.78 |
| Until the handover ends, s | 48.1, 48.1, 48.1 | 47.6, 48.6, 48.7 | 48.1 | 48.6 |
| Records inherited | 14,091, 14,094, 14,022 | 13,917, 14,023, 14,006 | 14,091 | 14,006 |
| Steady local p99, ms | 13.0, 8.4, 8.3 | 19.5, 14.9, 16.6 | 8.4 | 16.6 |
| Worst 5 s before the add, over steady | 1.30, 1.16, 1.23 | 1.14, 1.07, 1.09 | 1.23 | 1.09 |
| Worst 5 s of the add, over steady | 1.79, 1.17, 1.09 | 1.33, 1.48, 1.51 | 1.17 | 1.48 |
| The same in ms | 23, 10, 9 | 26, 22, 25 | 10 | 25 |
| Worst 5 s of the retirement, over steady | 2.03, 3.23, 3.21 | 1.51, 1.81, 2.19 | 3.21 | 1.81 |
| The same in ms | 26, 27, 26 | 29, 27, 36 | 26 | 29 |
| CPU of the whole run, s | 2,142, 1,781, 1,711 | 2,687, 2,198, 2,235 | 1,781 | 2,235 |
| Time that the machine's cores waited for the hardware, s | 8, 8, 3 | 73, 2, 28 | 8 | 28 |

In both sections the retirement's ratio fell only because the steady p99 rose: in ms it is no better. The new runs with the highest steady p99 also waited longest for the shared hardware,
but those that hardly waited still had 14 to 15 ms. Whole runs took a quarter more CPU. That counts the start of 18 hosts and the load generator too, so it does not give the cost of an activation.

## The main job at 06516ff8

`bench/run --quick --json --only cycles`. No call was refused. Later commits are not timed.

| Run | Cycles per core-second, old | New | Cycles a second, old | New | p99 in ms, old | New |
|---|---|---|---|---|---|---|
| 1 | 22,520 | 12,450 | 87,990 | 51,020 | 39 | 48 |
| 2 | 19,650 | 10,110 | 77,820 | 40,460 | 37 | 70 |
| 3 | 21,760 | 9,901 | 85,200 | 39,760 | 42 | 69 |
| Median | 21,760 | 10,110 | 85,200 | 40,460 | 39 | 69 |
| Change | | -54% | | -53% | | +76% |

The pairs lost 45%, 49% and 54% for each core. The new runs overlap those of aff5d4bc, so a further loss since then is not shown.

## A rack's failover at 0833cb66

`bench/run --quick --json --only rack-killed`. No call was refused and nothing was evicted.

| Figure | Old, runs 1 to 3 | New, runs 1 to 3 | Median, old | New |
|---|---|---|---|---|
| Longest write, s | 0.51, 0.47, 0.43 | 0.74, 0.76, 0.88 | 0.47 | 0.76 |
| Local p99 before the loss, ms | 19.2, 9.3, 11.3 | 28.5, 77.3, 77.8 | 11.3 | 77.3 |
| From the loss until no replica waits for its host, s | 60.7, 60.8, 60.6 | 73.1, 63.4, 60.3 | 60.7 | 63.4 |
| From then until the repair ends, s | 1.6, 1.6, 1.0 | 33.3, 33.1, 42.2 | 1.6 | 33.3 |
| Worst p99 during the repair, over that before the loss | 0.62, 1.30, 1.12 | 1.35, 2.27, 1.48 | 1.12 | 1.48 |

This build has [the fix for the slow repair](bugs/overload/slow-repair.md), and its repair is as long as that of df9459af.
The last row is lower than it was there, but is no gain: it divides by a p99 that was 22 ms there and is 77 here. That rise is not traced either.

## The main job at aff5d4bc

To df9459af, this build adds the store's ledger and the voters' [countersignature](bugs/recovery/give-up-relies-on-clocks.md) of every save. No call was refused.

| Run | Cycles per core-second, old | aff5d4bc | Cycles a second, old | aff5d4bc | p99 in ms, old | aff5d4bc |
|---|---|---|---|---|---|---|
| 1 | 20,650 | 11,040 | 80,370 | 44,850 | 40 | 56 |
| 2 | 20,760 | 10,890 | 80,810 | 44,030 | 39 | 55 |
| 3 | 23,340 | 8,111 | 90,880 | 33,600 | 35 | 82 |
| Median | 20,760 | 10,890 | 80,810 | 44,030 | 39 | 56 |
| Change | | -48% | | -46% | | +44% |

All three new runs are below those of df9459af, but on another machine, so a further loss is likely and not shown. Why the third is the worst was not traced.

## The main job at df9459af

`bench/run --quick --json --only cycles`. No call was refused. The p99 is that of a local activation, with 4,000 calls in flight; the section prints no latency for writes.

| Run | Cycles per core-second, old | New | Cycles a second, old | New | p99 in ms, old | New |
|---|---|---|---|---|---|---|
| 1 | 20,750 | 11,110 | 80,720 | 46,650 | 45 | 60 |
| 2 | 21,930 | 13,320 | 86,160 | 53,750 | 41 | 42 |
| 3 | 19,740 | 11,920 | 76,760 | 48,250 | 45 | 56 |
| Median | 20,750 | 11,920 | 80,720 | 48,250 | 45 | 56 |
| Change | | -43% | | -40% | | +25% |

The ranges of the p99 overlap, so its change is less sure than the other two.

## A rack's failover at df9459af

`bench/run --quick --json --only rack-killed` kills two hosts of eight, the controller's leader among them. Runs took 152 to 227 s of the 400 s allowed.
No call was refused and nothing was evicted.

| Figure | Old, runs 1 to 3 | New, runs 1 to 3 | Median, old | New |
|---|---|---|---|---|
| Longest write, s | 0.27, 0.39, 0.44 | 0.72, 0.87, 0.73 | 0.39 | 0.73 |
| Local p99 before the loss, ms | 12.1, 7.7, 12.0 | 27.9, 17.5, 21.9 | 12.0 | 21.9 |
| From the loss until no replica waits for its host, s | 60.7, 60.3, 60.4 | 74.6, 60.5, 74.0 | 60.4 | 74.0 |
| From then until the repair ends, s | 1.0, 1.6, 1.5 | 34.2, 42.4, 36.2 | 1.5 | 36.2 |
| Worst p99 during the repair, over that before the loss | 1.13, 1.64, 0.88 | 1.91, 5.08, 2.42 | 1.13 | 2.42 |

The [targets](performance-of-0.2.md) are 1 s for the longest write, which all runs meet, and 1.5 for the last row, which one old run and all new runs miss.
The load stops 85 s after the loss, so the new build's repairs ended without load, and the last row covers only their first part.

## The main job at acf7ada8

The same `cycles` command on 32 EPYC cores that ran nothing else, with 26dc97f and acf7ada8 in turn. No call was refused.

| Run | Cycles per core-second, old | acf7ada8 | Cycles a second, old | acf7ada8 | p99 in ms, old | acf7ada8 |
|---|---|---|---|---|---|---|
| 1 | 17,870 | 17,890 | 69,330 | 72,120 | 51 | 39 |
| 2 | 22,060 | 15,180 | 86,440 | 61,490 | 42 | 47 |
| 3 | 22,510 | 16,590 | 87,230 | 67,570 | 43 | 50 |

The median was 25% lower. That size is uncertain: the first pair tied, and the old build's own runs differ by 26%. The cause was not traced; the second sync of each write is the suspect.

`rack-killed` gave no figures then, as all six runs passed the 140 s that they were allowed.
