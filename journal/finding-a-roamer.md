# Finding a roamer

The goals: a p99 of all free objects' activations at most half that of asking every cluster, and a roaming
activation that costs one trip to the old home and at most one to the nearest directory copy. The first
release measured 0.66, and nobody knew where a roamer's time went.

## Where it went

The real core ran in the simulator, on 14 regions with their round trips and the standard workload's mix
at 2,000 activations a second. Its p99 was 212 ms, near the 214 to 235 of real hosts, so the cause lay in
the trips and not in CPU, relays or connections. Escrows took only 9 to 12 ms beyond their allowed trips.
Inventories took a median of 34 ms beyond the trip to their home, and 186 ms at p99, in two ways:

- A first visit asked the directory, and only then the home.
- A pointer was followed to its end even when the hint, already back, said that it was stale. That broke
  the second goal. The benchmark's journeys never met a stale pointer, and now do.

## The options

[A model](../experiments/finding-a-roamer) adds up the trips alone. A scout asks a cluster to send the
object if it has it free, while the directory is being asked. In ms:

| | p99 of all | Roaming inventory, p50 / p99 | New name, p50 / p99 |
|---|---|---|---|
| The pointer, then the hint, as released | 234 | 175 / 463 | 193 / 323 |
| The hint overtakes the pointer | 199 | 148 / 366 | the same |
| And scouts to the 2 nearest clusters | 199 | 141 / 366 | the same |
| To the 6 nearest | 198 | 122 / 366 | the same |
| **To all** | **182** | **122 / 297** | the same |
| To all, with each slot's copies closer together | 182 | 122 / 297 | 178 / 307 |
| The same, when scouts are withheld | 199 | 148 / 412 | 178 / 307 |

**Asking the near clusters, the first idea, does nothing for the p99.** The slow roamers are those from far
away, and the workload's neighbours are often far: 180 ms from the western US to Brazil, 182 from there to
Britain. So scouts go to all, and the fan-out is bounded another way. Only a claim that misses at home sends
any, none if its cluster keeps a copy of the entry, and a host earns one for each activation that it serves.
That caps them at a thirteenth of what asking every cluster sends, whatever the traffic.

Copies closer together would save a new name 15 to 26 ms, leave the p99 where it is, and slow the worst
roamers by 46 to 62 ms just when a rush has used up the scouts. The placement stays.

Scouts take only free objects. One that carried the claim would save a contended roamer its directory trip
too, but a late one could evict an owner in a cluster that the claim never went to. So the ordinary search
goes on beside them, and its fetch often brings the state a second time; hence the limit of 64 KiB. A host of
the first release refuses a scout, which costs only the trip to the directory.

| In the simulator, three seeds | Before | After |
|---|---|---|
| p99 of all | 212 to 215 ms | 188 to 195 ms |
| Roaming inventory, p50; p99 | 155 to 157; 394 to 399 ms | 127 to 131; 291 to 312 ms |
| Of that, beyond the trip to its home | 25 to 34; 158 to 186 ms | 5; 8 ms |
| Requests to other clusters for each activation, without writes; asking all sends 13 | 0.44 to 0.46 | 0.68 to 0.71 |

`TripsTest` pins the number of trips of each kind. The seeded runs have few clusters, so most keep a copy of
every slot; 2,500 seeds therefore also ran with scouts sent for every name, and none failed.

## On real hosts

`bench/run --only regions`, 42 hosts on 32 cores. In the first pair the machine had a busy neighbour.

| ms | Local p99 | Roaming, p50 / p99 | p99 of all | Over asking all, 356 in one run |
|---|---|---|---|---|
| Before, `--quick`, disturbed | 51 | 187 / 473 | 244 | 0.68 |
| After, `--quick`, disturbed | 27 | 156 / 381 | 208 | 0.58 |
| Before, `--quick` | 17 | 165 / 387 | 211 | 0.59 |
| After, full length | 12 | 139 / 393 | 192 | 0.54 |

Roaming's p99 is no better on a quiet machine. It includes escrows, which wait for a standby at each end.

The journeys take an object between all 182 pairs of regions, fast enough to use up the scouts. A move
commits twice and an escrow's four times, where a local activation, at 3.9 / 13 ms, commits once. In one run:

| Median / p95, ms | Beyond the home and the standbys | Beyond the nearest directory copy too |
|---|---|---|
| Inventory, first visit | 10 / 43 | -15 / 17 |
| By a stale pointer | 11 / 85 | 6 / 16 |
| By a right pointer | 9 / 21 | |
| Escrow, first visit | 17 / 106 | 12 / 21 |
| By a stale pointer | 18 / 109 | 12 / 21 |
| By a right pointer | 15 / 54 | |

So the second goal is met. The last row's tail is probably the escrow's being claimed back at once, while its
old home still tells a standby that the state has arrived.

## Half is out of reach

On trips alone, asking every cluster has a p99 of 338 ms, so the goal is 169. But 0.89% of all activations
find their object farther away than that, and no design can grant it before hearing from the cluster that
may be granting it too. With the standbys' trips, **the p99 is 171 ms even if every claimant knew the home,
and new names and commits cost nothing**. With new names it is 182 ms, or 0.54, and scouts reach that.

Granting an escrow before the receiver's standby has it would shorten the slowest roamers. It was not
built: it changes a rule on which handover rests, and in the model the p99 stayed at 182 ms.
