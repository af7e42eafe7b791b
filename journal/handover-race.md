# How fast a handover goes

**Problem.** [At full size](where-the-time-goes.md) a retirement took 334 to 459 s, and ended only once the load had. The goal is 90 s, with a worst p99 of 1.5 times steady.

Its share [doubled every 5 s](handover-that-ends.md) from 0.25%, at each end separately, and fell whenever that end's queue was empty. In a traced run it had 170 to 600 records a second for 25 s, while a quarter of the thread was spare.
That ramp explains about 30 s at full size. The rest is presumably [false strain](signals-of-load.md#strain), which capped it.

## The race

Three hosts inherit 78,000 records beside 2,500 activations a second, on eight cores of a busy machine, with the quick compiler only. With no players that takes 4 s, and the goal is three times that.

A model's measurements of 6a788332 had 36, 31 and 31 s to nine tenths of the records, with a p99 in the worst second of 155, 114 and 85 ms. A quarter at once had 9, 9 and 9 s, with 412, 182 and 313 ms.

| The runs took turns | Nine tenths after, s | Steady p99, ms | The worst 5 s | Times steady |
|---|---|---|---|---|
| A quarter at once | 9; 5; 5 | 30; 17; 22 | 239; 83; 66 | 8.0; 4.9; 3.0 |
| **An eighth at once** | 11; 8; 9 | 36; 18; 19 | 51; 34; 65 | 1.4; 1.9; 3.4 |
| A shared ramp, doubling every 2 s from 1%, to a quarter | 14; 10 | 44; 16 | 199; 38 | 4.5; 2.4 |
| The same, to an eighth | 17 | 45 | 142 | 3.2 |

The machine was quieter after each one's first run. The ramp missed the 12 s in two runs of three. **An eighth won, but met the goal of 1.5 times only once.** The runs had the other changes to the signals, but not its making up for stalls.
The worst 5 s is the mean of five seconds' p99s. The first two seconds are left out, in which the retired cluster's players are refused and move.

A quarter beside seven tenths of the greatest load leaves a thread nearly full, and an eighth does not. A ramp only puts the same share off: a handover of full size would spend nearly all its time at the top.
An eighth is also what 0.4.1 kept to in overload, and it passes the scheduler's tests of both the waits and the time. For those it has to make up for the thread's stalls, up to 64 ms.

[Later work](cheaper-moves.md) freed the sender from its eighth, and found two ways in which overlapping changes do ship again or late.

**Not shown:** that an eighth is enough at full size. An heir's host takes 325,000 records there. At the rate above that is 110 to 150 s, and the optimizing compiler may or may not bring it under 90. A handover that claims do not feel still gets up to half of the thread.

## Why the directory is shipped again

The first cluster to retire had counted 75 million entries, where an even share is 33. We guessed that each later change makes it ship some again. In the simulator, eight clusters keep 30,000 names, and a cluster that keeps 13,124 is retired, with its handover slowed.

| Meanwhile | It sends each entry so many times | Others |
|---|---|---|
| Nothing | 1.0 | |
| A second live cluster is retired | 1.0 | That one, 1.0 |
| A cluster is being added as well | 1.0 | 1.0 to 2.7 |
| The second is frozen for 35 s first | 1.0 | The four that stay in each of its slots ship too, by design: 114,000 in all, for 35,600 places |
| **The receivers have far less time than it has** | **2.0** | |
| **One of its five hosts stands still every 15 s** | **1.4** | |

**So the guess was wrong for those cases.** A later change does not restart a sweep. Two things do send entries again, and both come of slowness. A receiver refuses a parcel that has waited 5 s, and a new primary sweeps its shard from the start.
The first is presumably what a share of 1% did to the heirs, and the second grows with the handover's length, and with 253 verdicts in 435 s. Neither mechanism was changed. Which it was in that run cannot be told from its counters, and slots are not dealt evenly either.

## Other work that crawled

[A purge](bugs/erasure/purge-crawls-beside-clients.md) had the same cause: work that somebody awaits ran as work that nobody does. [Missed standby copies](bugs/standbys/missed-copies-crawl.md) had another, a window of four.
