# What the fixes of 0.3.1 cost the main job

`bench/run --quick --json --only cycles` on 32 EPYC cores that ran nothing else, with 26dc97f (0.3.0) and acf7ada8 in turn. No call was refused.

| Run | Cycles per core-second, old | New | Cycles a second, old | New | p99 in ms, old | New |
|---|---|---|---|---|---|---|
| 1 | 17,870 | 17,890 | 69,330 | 72,120 | 51 | 39 |
| 2 | 22,060 | 15,180 | 86,440 | 61,490 | 42 | 47 |
| 3 | 22,510 | 16,590 | 87,230 | 67,570 | 43 | 50 |

The median is 25% lower. That size is uncertain: the first pair tied, and the old build's own runs differ by 26%. The cause was not traced; the second sync of each write is the suspect.

`rack-killed` gave no figures, as all six runs passed the 140 s that they were allowed.
