# Release 0.4.0 beside 0.3.1

[Performance](../docs/performance.md) has the medians. These are all the runs, in order, with `bench/run --quick` on a virtual machine of 32 EPYC cores. `91c5c197` ran first in each round.
Only figures of one table compare, since each had a machine of its own. [Older releases' figures](performance-of-0.3.md) are kept too.

## At `ce49043d`

This build still [gathered its sends](sender-thread.md#gathering-sends). Of these sections only `survive` has hosts with the processors and peers for that.

| | 0.3.1 | 0.4.0 | Tuned Aeron Cluster |
|---|---|---|---|
| Cycles per core-second | 8,700; 10,700; 12,100 | 15,200; 15,200; 16,300 | 22,600; 29,600; 31,000 |
| A second | 34,500; 42,700; 48,400 | 62,000; 62,200; 66,200 | 77,200; 84,200; 110,000 |
| Activation p99, ms | 74; 53; 53 | 28; 27; 25 | 28; 30; 28 |
| The serving threads' µs a cycle | 83; 67; 59 | 45; 45; 42 | |
| `tls`: per core-second; a second; p99 | 10,700; 44,700; 54 | 13,800; 58,400; 27 | |
| `survive`, the same | 3,400; 27,900; 57 | 5,260; 39,000; 20 | |
| `light-load`: CPU, µs | 5,650; 5,590; 5,640 | 4,060; 4,100; 4,090 | |
| Local p99, ms | 12.1; 10.9; 11.2 | 7.65; 7.58; 7.68 | |
| `capacity`: a second; per core-second; p99 | 2,840; 305; 13.1 | 22,600; 1,980; 15.2 | |
| `change`: steady p99; worst 5 s over it, in the add and the retirement | 14.8; 1.36; 1.84 | 11.5; 1.16; **4.52** | |
| `sick-killed`: steady p99; worst 5 s over it; longest call, ms | 19.1; 2.0; 226 | 8.6; 2.9; 190 | |
| `sick-leaders-rack`, the same | 11.4; 26; 461 | 9.0; 24; 473 | |
| Seconds that the processors waited for other tenants, by round | 41; 36; 43 | 7; 27; 4 | |

The last row favours 0.4.0 a little: 40 s is a hundredth of a round's CPU time.

`capacity` flatters a gain. An activation is cheaper the higher the rate, so a build whose p99 passes 20 ms early is judged where it is dearest. The search also stops rising at its first bad six seconds. Flat out the gain is 1.4 times.

## At `b2db42ee`

One quiet round, before the store's last changes.

| | 0.3.1 | 0.4.0 |
|---|---|---|
| Java client, cycles a second: asynchronous; blocking | 32,200; 28,500 | 31,700; 28,200 |
| A lone cycle, ms: blocking; HTTP; HTTP with 4 MiB | 4.95; 6.29; 145 | 4.17; 5.59; 129 |
| Cycles per core-second: 64 B; 16 KiB; 256 KiB; 4 MiB | 13,100; 2,720; 206; 13.4 | 18,200; 3,760; 345; 21.7 |

## At `44517ebd`

This gave the manual's `regions` rows and all that it marks †. In the first two rounds the processors waited for other tenants for 1,667 and 1,192 s under 0.3.1, and for 829 and 849 s in 0.4.0's rounds, which were twice as long.
So those comparisons favour 0.4.0. The third round was quiet.

- **Large states no longer show the gain above.** They did 591 and 29.4 cycles a second at 256 KiB and 4 MiB, against 605 and 28.6. Whether the machine or a change since is the cause was not traced.
- **A live retirement is felt more.** Its worst 5 s were 4.5, 6.2 and 2.6 times the steady p99 in the three runs, against 1.8 and 2.6. That was not traced either.
- **[The first whole version](baseline.md) is still cheaper for each core.**
- `capacity` gave 27,000 a second and 2,450 per core-second, at a p99 of 14.4 ms.
- With prefetching, the p99 of free objects was 145 ms beside a local one of 45. Release 0.3.0 had 21 beside 17.
- Among 20 hosts whose speed wanders, the local p99 was 10.2 ms against 6.4 in calm, and 65 at worst. A copy was lacking in 0.1% of the shards, and none fell to one.

Imports, backups, repair and the other peers were not timed again, so the manual's page no longer gives them.

## The roofline, and what is left

| CPU of three servers for a cycle | µs |
|---|---|
| The estimated floor | 5 to 6 |
| The goal: twice tuned Aeron Cluster | 17 |
| Tuned Aeron Cluster | 34 |
| 0.4.0 | 66, of which the serving threads have 45 |
| 0.3.1 | 93 |

No method has more than a few percent any longer, so no one change closes that gap. These were designed or tried, and are not in the product:

| | Would address |
|---|---|
| Flat requests and heads, and calls that are reused | The front of [a call](one-way-into-a-record.md), which still builds protobuf messages |
| [Quick saves](pulse.md#quick-saves) | Half of a write's wait, and a third of the packets at a light load. They give worse answers after a rebuild |
| [Several shard loops](shard-loops.md) | A large host's cores. On four cores they lose |

At a light load the cost is [packets, flushes and wake-ups](pulse.md), and hardly any of it is Java's.
