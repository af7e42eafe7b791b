# Scale, as measured for release 0.3.0

Today's figures are in [Scale](../docs/scale.md). These are from `bench/scale` on virtual machines, under the standard workload. A p99 is of local activations over 5 s.
One build's calm p99 went from 20 to 53 ms within an hour there, so only runs that took turns can be compared.

## One cluster in trouble

This section and the next are of release 0.3.0, with 30,000 objects and 133 activations a second for each host. They leave out [what the fixes in 0.3.1 cost](../CHANGELOG.md#what-the-fixes-cost).

Forty machines of two cores, a host on each, in five racks, with both classes `survive: rack`. Release 0.3.0 (`e8732f39`) and 0.2.0 took turns on the same
machines, three times each. A sickness lasts 10 s. A figure is the range over those runs, in ms.

| | Release 0.2.0 | Now | Goal |
|---|---|---|---|
| Calm p99 | 36 to 41 | 27 to 35 | |
| A host stands still for 0.2 s of each second: the worst 5 s | 92 to 97 | 31 to 37 | 2 times calm: met |
| It is starved of CPU | 252 to 7,143 | 36 to 38 | The same: met |
| `SIGTERM`, and a start 10 s later | 52 to 93 | 34 to 46 | 1.5 times calm: met |
| It is killed | 40 to 62 | 27 to 43 | |
| A rack goes silent | 1,696 to 1,786 | 168 to 371 | |
| The longest activation then | 1,950 to 2,179 | 655 to 1,122 | 500: **missed** |
| The machines' CPU for an activation | 9.2 to 9.5 | 8.2 to 8.7 | Half: **missed** |

Release 0.3.0 refused no activation there, and no owner lost an object. These rows are single runs of it, on the same kind of machines:

| | Measured | Goal |
|---|---|---|
| The controller's leader is 20 ms late; is starved | Worst 5 s of 40 and 36 ms, where calm was 26 to 33 | 2 times calm: met |
| A tenth of the hosts are sick, coming and going | 51 ms in the median 5 s, and 69 in the worst | 1.25 and 2 times: **missed**. [Each verdict takes 0.15 to 0.3 s](judging-hosts.md) |
| A host is killed: the longest call | 157 and 296 ms | 150: **missed**. [The code that opens terms is cold](failover.md) |
| The p99 at 10,000, 16,000, 25,000 and 37,000 activations a second | 57, 87, 126 and 893 ms | 20 ms at three times 0.2.0's rate: **missed**. Neither release has that p99 here at any rate |
| A rack goes silent at 37,000 a second | Over 1 s until it returned, and a longest call of 14 s | 1 s: **missed**. The machines were 81% busy with five racks |
| All 40 lose power under load, and start 2 s later | Saving resumed after 10 s. Sessions ended; all 1.2 million objects were read back, and no answer was wrong | |

The CPU [follows the count of packets and flushes](gathering.md#the-floor-at-a-light-load), which cost a quarter of a millisecond each on these machines.

## Fourteen clusters

One run of `e8732f39`: 360 hosts on 180 machines of four cores, in 14 clusters and a spare, with 60 racks, Azure's round trips and frozen disk readings.
It had 10.8 million objects and 48,000 activations a second, which is 12% of the target; the whole would take about 6,000 such cores. From the 20th second, four hosts were sick.
The p99s are of the clusters that stayed.

| Event | Goal | Measured | |
|---|---|---|---|
| Steady, with the sick hosts | 1.5 times the p99 of 40 hosts; under 0.01% refused | 82 ms, and 114 at worst, against 27 to 35; nothing refused | **Missed** |
| A change reaches every host | 0.5 s | 0.2 s, from the first host | Met |
| Adding a cluster; retiring a live one; a dark one | 1.2 times steady | Median 5 s of 80, 89 and 91 ms; worst 144, 120 and 132. The dark one's return gave 200, and the live one's heir 2,261 | **Missed** in the worst 5 s |
| The live one is safe to switch off | Two minutes | 64 s, of which its owners may take 60 | Met |
| The dark one | | All but its stranded objects in 28 s; safe 30 s after it returned | |
| Three racks are killed: the slowest sampled write | 1 s | 0.2 s | Met |
| Their replicas are rebuilt | 120 s | 77% by then. Copying waits a minute for a host's return | **Missed** |
| 2.5 times the load, for 40 s | The steady load served; normal in 5 s | 120,000 a second served, at a p99 of 0.4 to 1.1 s; still 0.2 to 0.3 s in the next 10 s | Met; **missed** |
| Holds lost; disks past their bound; promises broken | None | None; none; none in 157,309 calls, of one object in 1,000 | Met |
| With both retired clusters off, every object is read back | | All 10.8 million were there | Met |
