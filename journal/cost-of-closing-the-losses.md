# What closing the last losses cost

The fixes of 0.3.1 [halved the cycles for each core](cost-of-the-fixes.md), so the next ones were timed before any work on speed. Three touch every call:
[echoes](bugs/storage/ruined-frame-loses-shard.md) double a grant's bytes in the log, claims are [dated](bugs/ownership/stray-grant.md), and hosts read [another clock](bugs/ownership/uptime-follows-wall-clock.md).

`bench/run --quick --json --only cycles`, on 91c5c197 (old) and 5bead63f (new) in turn, old first, with no warm-up run. The machine had 32 AMD EPYC cores and ran nothing else, on shared hardware.
No call was refused.

| Run | Cycles per core-second, old | New | p99 in ms, old | New |
|---|---|---|---|---|
| 1 | 7,288 | 9,937 | 96 | 74 |
| 2 | 11,140 | 9,038 | 60 | 67 |
| 3 | 9,634 | 9,344 | 61 | 71 |
| Median | 9,634 | 9,344 | 61 | 71 |

The new runs lie inside the old ones' range, so no cost is shown. That range is wide, and would hide a loss of a tenth. The changes were not timed one by one.
