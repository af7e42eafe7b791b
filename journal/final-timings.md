# Release 0.3.0 beside 0.2.0

`bench/run --quick` of commit `abc0ee5e` measured that commit and `e645d46` in turn, the older first, each with its ahead-of-time cache.
The virtual machine had 32 AMD EPYC cores and ran nothing else. These are all the runs, in order. No answer was wrong, `cycles` refused nothing, and `change` evicted no owner.

| | `e645d46` | `abc0ee5e` |
|---|---|---|
| Cycles per core-second | 21,030; 20,070; 22,260 | 25,270; 19,510; 23,000 |
| Cycles a second | 92,870; 88,030; 99,620 | 97,970; 76,020; 90,040 |
| The servers' busy cores | 4.4; 4.4; 4.5 | 3.9; 3.9; 3.9 |
| Activation p99, ms | 44; 49; 38 | 34; 47; 39 |
| `change`: steady p99, ms | 8.2; 9.8 | 8.2; 7.2; 7.9 |
| Worst 5 s over steady: before any change | 1.06; 1.26 | 1.11; 1.19; 1.49 |
| In the add | 0.94; 0.87 | 1.29; 1.40; 1.53 |
| In the live retirement | 2.35; 2.05 | 2.73; 6.39; 3.13 |
| Until a grant at the heir, s | 0.52; 0.50 | 0.55; 0.54; 0.51 |
| Until the handover ended, s | 49; 49 | 48; 48; 48 |
| Seconds that the machine's processors waited for other tenants, in that round | 9; 25; 0.3 | 55; 4; 8 |

Straight after the run of 19,510, two more ran once each, with the same 25 s of warm-up.

| | Cycles per core-second | A second | p99, ms |
|---|---|---|---|
| Writing and releasing in one call | 20,220 | 79,670 | 72 |
| Aeron Cluster, tuned | 20,790 | 73,430 | 46 |

## What they show

- **A cycle is probably no dearer than it was, and no gain is proved.** The pairs give 1.20, 0.97 and 1.03.
- **Tenure has not overtaken Aeron Cluster.** That run is the tuned peer's slowest, [against 25,660 to 39,340](peers.md), and the same round was Tenure's slowest. Only figures of one round compare.
- **An add and a retirement are both felt more than in 0.2.0, in every run.** The add was 2.2 to 2.4 before [gentle classes](unfelt-changes.md). The retirement's 6.39 came in a round with little waiting for other tenants, and was not traced.
  These runs came before [a retired cluster stayed gentle](unfelt-changes.md#a-retired-cluster-stays-gentle).

Release 0.2.0 ran `change` only twice. `backup` and `clients` have still not run on a quiet machine, and [the baseline](baseline.md) was not run again.
