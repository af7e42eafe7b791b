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
