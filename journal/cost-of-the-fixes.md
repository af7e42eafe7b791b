# What the fixes of 0.3.1 cost

Against 0.3.0, the main job does 54% fewer cycles per core-second. When a rack is killed, the longest write takes 0.76 s where it took 0.47 s,
and the repair takes 33 s where it took 1.6 s. Before that loss, the local p99 is 77 ms where it was 11. These are medians of three runs.
For each, every new run was worse than every old one. None is traced to its cause, and [a fix for the repair](bug-slow-repair.md) did not shorten it.

Since [acf7ada8](#the-main-job-at-acf7ada8), a write takes two syncs and three round trips in a row inside its cluster
([why](bug-rebuild-revives-dropped-write.md)).

## Method

Old is 26dc97f (0.3.0), and new is the commit in each heading, latest first. Each was built with `bin/tenure --help` and ran its own `bench/run`, whose sections here are the same in both.
They ran in turn, old first, three times each, with no warm-up run. Each section had a fresh virtual machine with 32 AMD EPYC cores and 126 GiB that ran nothing else,
on hardware shared with other tenants. The first pair of a section takes about a minute longer from start to end than the others. No run is left out.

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

This build has [the fix for the slow repair](bug-slow-repair.md), and its repair is as long as that of df9459af.
The last row is lower than it was there, but is no gain: it divides by a p99 that was 22 ms there and is 77 here. That rise is not traced either.

## The main job at aff5d4bc

To df9459af, this build adds the store's ledger and the voters' [countersignature](bug-give-up-relies-on-clocks.md) of every save. No call was refused.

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
