# Creating a name in one round trip, or two

A new name must be decided among its slot's five clusters. A classic ballot needs three of them, twice. A
fast one needs four, once, and falls back to the classic one after a race. The fourth nearest can be much
farther than the third, so the gain was not certain.

[experiments/two-round-names](../experiments/two-round-names) always takes the classic ballot. Fourteen
regions, the standard workload at 2,000 activations a second, on a quiet machine:

| A first activation | Fast ballot, two runs | Classic ballot, one run |
|---|---|---|
| Median | 207 to 211 ms | 322 ms |
| p99 | 340 to 344 ms | 610 ms |
| A region's median over its farthest round trip: usual, worst | 0.72 to 0.74, 0.94 to 0.99 | 1.11, 1.86 |

Only the fast ballot stays under one trip to the farthest region, so it is kept. The price is a second
quorum rule, and three rounds when two clusters race for a name, which this workload never does.
