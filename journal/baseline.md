# The baseline

The first whole version is commit `8a03295`. To measure it, check it out elsewhere and
give `bench/run` its folder as `--tree`. On the machine of [release 0.2's figures](performance-of-0.2.md):

| | Baseline | At `e911eec` |
|---|---|---|
| Cycles per core-second | 18,400 and 19,900 | 16,000 and 17,700 |
| Cycles a second | 59,300 and 66,300 | 55,900 and 58,500 |
| Activation p99, flat out | 39 and 35 ms | 100 and 98 ms |
| Greatest standard load | 27,100 a second | 26,600 |
| Local p50 and p99 at half of it | 6.4 and 16.9 ms | 4.4 and 20.1 ms |

The baseline's second cycles run and its half-load run had a shorter warm-up or the generator's older
collector. Its first cycles run shared a method and a machine with one of 16,100 at `fb27390`.

So the later version is slower flat out. Between the two came shedding under overload, paced upkeep of
the store, metering and input limits. Which of them costs the difference was not found, though
[a later look](speed-cycles.md) blames chance and the collector. [The page of release 0.2](performance-of-0.2.md#against-earlier-versions)
has today's comparison.

## Beside release 0.4.0

One run each, in turn, on a machine that other tenants slowed. The baseline has none of [the later fixes](cost-of-the-fixes.md) for lost writes.

| | Baseline | `44517ebd` |
|---|---|---|
| Cycles per core-second | 12,700 | 10,100 |
| Cycles a second | 41,800 | 44,700 |
| Activation p99, ms | 51 | 38 |
