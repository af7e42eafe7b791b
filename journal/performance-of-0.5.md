# Release 0.5.0 against 0.4.1

`bench/run --quick --only cycles,survive,light-load,sick-leaders-rack` ran three times on each of 76f23d58 and 30c2d2c3, in turn, on 32 EPYC cores that ran nothing else of ours. One fix to a look followed that commit.

| | 0.4.1 | 0.5.0 |
|---|---|---|
| Seconds that the CPUs were kept waiting, in about 250 | 30; 78; 12 | 109; 4; 8 |
| Cycles per core-second | 14,970; 13,480; 14,110 | 14,360; 13,570; 14,620 |
| Cycles a second | 63,360; 56,960; 59,370 | 63,410; 60,810; 64,280 |
| Their activation p99, ms | 26; 28; 30 | 28; 29; 28 |
| Protected cycles per core-second | 3,650; 3,318; 3,521 | 2,953; 3,503; 3,151 |
| Their activation p99, ms | 67; 59; 67 | 67; 56; 81 |
| Light load: local median, ms | 4.4; 4.2; 4.1 | 3.9; 3.5; 4.2 |
| Local p99 | 16.6; 10.5; 10.5 | 10.8; 10.2; 10.5 |
| A write's median | 11.9; 11.7; 11.6 | 11.5; 11.2; 11.7 |
| A write's p99 | 31.2; 20.6; 20.4 | 20.7; 19.6; 21.1 |
| CPU for an activation, ms | 5.4; 5.2; 5.4 | 5.0; 5.1; 5.2 |
| Flushes for one | 8.1; 8.3; 8.3 | 8.6; 9.1; 8.3 |
| The leader's rack goes silent: the worst second's p99, ms | 446; 477; 422 | 455; 446; 408 |
| The longest call | 1,376; 1,524; 492 | 1,425; 1,204; 514 |

Nothing was refused, and no owner evicted.

- **A plain cycle costs what it did.** [Two earlier series](cheaper-calls.md) had it 5 and 6% dearer, and this one 2% cheaper. All three are within the runs' spread.
- **A protected cycle is about a tenth dearer.** Its median lies below all three runs of 0.4.1, and an earlier series agrees. That was not traced.
- On one machine and four cores a server, the release is no faster. Its gains are on [more cores](cost-of-a-cycle.md), in [large clusters](crowded-target.md) and in [a dark retirement](handover-that-ends.md).

The sections `capacity`, `regions`, `change`, `transfers`, `tls`, `clients` and `history` were not part of this series. [Release 0.4's figures](performance-of-0.4.md) are the last whole set.
