# What the fixes of 0.4.1 cost

`bench/run --quick --json --only cycles,light-load`, on 0.4.0 (old) and the change (new) in turn, old first, with no warm-up run.
The machine had 32 AMD EPYC cores and ran nothing else, on shared hardware. No call was refused. Each cell has the three runs in order.

## [A sync for each file](bugs/storage/shared-flush-unpromised.md), alone

The new commit is 58f5eeb7.

| | Old | New |
|---|---|---|
| Flat out, cycles per core-second | 14,800; 14,860; 16,540 | 15,030; 15,340; 15,910 |
| Light load, flushes per activation | 5.5; 5.6; 5.3 | 9.2; 8.6; 8.9 |
| CPU, ms | 4.20; 4.15; 4.38 | 4.33; 4.42; 4.37 |
| Local activation p50, ms | 2.5; 2.4; 2.8 | 3.2; 3.8; 3.5 |
| p99 | 7.7; 7.6; 8.3 | 8.6; 9.5; 8.5 |
| Write p50, ms | 10.5; 10.4; 10.7 | 10.9; 11.4; 11.1 |
| p99 | 16.9; 16.8; 17.8 | 18.1; 19.5; 18.2 |

Flat out no cost shows, since large batches never shared a flush. At a light load an activation waits 1 ms longer, and there are three fifths more flushes.

## All fixes up to d8cd3257

| | Old | New |
|---|---|---|
| Flat out, cycles per core-second | 13,850; 15,260; 16,320 | 12,970; 13,750; 14,480 |
| Light load, flushes per activation | 5.6; 5.7; 5.6 | 8.2; 8.6; 8.5 |
| CPU, ms | 4.42; 4.28; 4.06 | 5.00; 4.75; 4.73 |
| Local activation p50, ms | 2.4; 2.3; 2.3 | 4.3; 3.8; 3.9 |
| p99 | 8.6; 7.9; 7.2 | 10.7; 11.1; 9.5 |
| Write p50, ms | 10.5; 10.4; 10.4 | 11.8; 11.4; 11.4 |
| p99 | 17.8; 17.3; 16.5 | 21.1; 21.3; 19.6 |

Flat out, each new run was 6 to 11% below the old one before it. Which fix costs that is not known. Other tenants held up the first two new runs more than any old one.
Atomic writes, which now wait for more commits, were not timed.

## All fixes up to 801ff21d

The voters now countersign grants too.

| | Old | New |
|---|---|---|
| Flat out, cycles per core-second | 14,030; 17,190; 15,810 | 13,720; 13,930; 14,310 |
| Of a cycle's CPU, the control thread's, µs | 1.4; 1.1; 1.2 | 2.0; 1.9; 2.0 |
| Light load, flushes per activation | 5.2; 5.6; 5.3 | 9.2; 7.8; 8.6 |
| CPU, ms | 4.51; 4.11; 4.40 | 4.84; 5.31; 5.10 |
| Local activation p50, ms | 2.8; 2.3; 2.7 | 3.4; 4.7; 3.9 |
| p99 | 12.6; 7.3; 8.4 | 9.2; 12.9; 9.7 |
| Write p50, ms | 10.9; 10.4; 10.7 | 11.0; 12.2; 11.4 |
| p99 | 25.9; 16.4; 17.7 | 18.7; 24.7; 19.6 |

Flat out, the new runs were 2, 19 and 9% below the old ones before them. So what countersigning adds is within the noise, except on the control thread. Other tenants held up the second new run most.

## All fixes up to ce84a723

A standby now [countersigns each protected grant](bugs/ownership/frozen-cluster-grants.md), so these runs had `survive` in place of `light-load`.

| Flat out | Old | New |
|---|---|---|
| `survive: rack`, cycles per core-second | 14,540; 14,010; 15,190 | 13,550; 14,900; 13,710 |
| `survive: cluster`, cycles per core-second | 4,518; 4,316; 4,523 | 3,296; 3,518; 3,205 |
| Its activation p99, ms | 25; 26; 25 | 76; 59; 89 |

Protected cycles were 27, 18 and 29% below the old runs before them. They were not timed earlier, so the other fixes' part in that is unknown. Other tenants held up the first two old runs most.

## All fixes up to 6065dbc2

| Flat out | Old | New |
|---|---|---|
| `survive: rack`, cycles per core-second | 13,050; 13,790; 15,430 | 13,370; 11,890; 13,300 |
| `survive: cluster`, cycles per core-second | 4,295; 4,561; 4,427 | 3,509; 3,366; 3,525 |
| Its activation p99, ms | 25; 25; 24 | 60; 70; 76 |

Plain cycles were 2% above, and then twice 14% below, the old runs before them. Protected ones were 18, 26 and 20% below. Nothing was made faster, so the difference from the last table is noise. Other tenants held up the first old run most.

## All fixes up to 746a8c27

Only `cycles` was timed.

| Flat out | Old | New |
|---|---|---|
| `survive: rack`, cycles per core-second | 12,690; 15,300; 12,990 | 13,340; 14,060; 13,800 |
| Its activation p99, ms | 32; 25; 29 | 28; 28; 28 |

The new runs lie inside the old ones' range. Other tenants held up the first run of each most.
