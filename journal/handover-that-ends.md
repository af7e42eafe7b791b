# A handover that ends, and what changes cost beside 0.4.1

[A constant eighth](handover-race.md) has replaced the doubling share.

## The problem

On 448 hosts that shared noisy machines, no retirement ended while there was any load. 0.9 million objects were not through in 265 s, and all ended once the load stopped.
[`Headroom`](headroom.md) presumably sat at its 1%: noise fails its test for being felt, and a thread that is late for want of a core passed for one that is strained. The shares were not recorded.

## Options

| | |
|---|---|
| A rate from the work left and a deadline | The receiver does not know the work left. Not built |
| A floor that grows whatever happens, as in 0.4.1 | It refused 8 to 17% of first attempts at 90% load, in the model |
| **A share that doubles every 5 s while the work is behind, up to what is spare** | Kept. It passes 1% after 10 s, so a small handover hardly meets it. A large one is felt, and ends |

Only a queue of calls now lowers the spare share, and a late thread does not. A repair, a drain or a balancing move also keeps 4% in overload: with 1% a copy took 40 times as long as at ease, and now takes under 15.

## Measured

[The scripts](../experiments/change-causes/README.md), on six cores of a busy machine. **One run each,** with the same generator for both releases. "Now" is 8595c369 or later; the retirements had [warming](warming.md).

| | 0.4.1 | Now | Goal |
|---|---|---|---|
| A dark retirement, 60,000 idle objects a cluster, page cache dropped every second: worst 5 s over steady, ms | 2,179 / 9.5 | 28.4 / 15.4 | 1.5 times |
| A live one of 325,000 objects on one host, a twentieth of 6.5 million | Not run | 7.2 / 2.9 | 1.2 times |
| Its records were through after | Not run | About 65 s; its lists had not all finished | 90 s |
| A launch at 9,000 a second with a stall: refused afterwards; until | 14,032; all 6 s | 61; 1 s | 1 s |
| 24,000 a second: served; the median second's longest write, ms | 11,464; 283 | 13,583; **410** | |
| 40,000, which saturated the generator too | 11,411; 623 | 11,124; 590 | |
| A lost rack's 192 replicas at 8,000 a second, about 60% of capacity, s | 14 | 14 | No later |
| At 10,000, about 75% | Not run | 14, and nothing refused | |
| 37 changes in 20 s on disks of 512 MiB: lists left every 5 s | 2, 0 | 53, 53, 0 | |

The 37 changes retired and added an empty cluster on saturated cores, but nothing was refused, so that was no true overload.

## What is worse, or unexplained

- **On saturated cores the steady p99 was two to three times 0.4.1's,** in all four pairs: 49 against 18 ms, 59 against 31, 34 against 16, and 57 against 17. The first pair predates these changes. [Spaced turns](spaced-turns.md) are a suspect; it was not traced.
- **Saves still wait longer in overload.** No rule was built for that: the two that evened out claims before won in the model and lost on real hosts.
- **The large retirement stood nearly still for 10 s.** Its records came at 500, 900, 7,200, 5,500, 14,000, 17,200, 2,500, 190, 160, 1,000, 1,800, 4,800 and 10,500 a second, with the hosts idle in the dip.
  A guess: a host sweeps 64 shards at a time, in the order in which they came, and each receiver's share begins to grow only when its first parcel does. The directory's keepers then start from 1% when the heir is at full speed, and hold the one window. Sorting the shards by index would start all at once. That was not tried.
