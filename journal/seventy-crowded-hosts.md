# Seventy crowded hosts on five machines

**The question.** On rented machines, 450 hosts of 0.4.1 spent 10 ms of CPU on an activation, most of it on packets and flushes, and their median wait was 152 ms.
Bounded signatures, the quiet controller, the budget of verdicts, cells and spaced turns were each measured in the simulator, or on one machine whose loopback costs little and whose cores nobody steals.
Do they together bring a crowded cluster near the goal of 4 ms for an activation at a p99 of 150 ms, where packets cross a tunnel and disks are virtual? And what gives way first?

One machine cannot say. The smallest shape that can is five machines of eight cores, each a rack of 14 hosts at the target's 133 activations a second for a host, and one more for the load.
That is the crowding of 450 hosts on 32 machines, with enough racks for cells of five and enough hosts for the rules that begin at 48. 0.4.1 runs on the same machines first.

**The answer.** The waits halved, and nothing was refused in steady play. But the machines were as busy as before, and a silent rack stalled the cluster for as long.

One run of each build, 0.4.1 first and then 25bc54d3, on the same AMD EPYC machines. There were 2.1 million objects, both classes had `survive: rack`, and each host had a heap of 1.5 GiB and was told of two processors.
Other tenants took a third of one machine's time in both runs, and about 3% of the median one's. The network is a tunnel on the same cores, with a round trip of 2 ms or more.

    plan --hosts 70 --clusters 1 --no-spare --objects 2100000 --sample 200
    play load --rate 3103 --warmup 90 --seconds 210 --at={30:rate=2x,60:rate=3x,90:mark=steady,150:rate=2x,160:freeze=use/r3,180:mark=repair}

| | 0.4.1 | 25bc54d3 | Goal |
|---|---|---|---|
| At 3,100 a second: local median; p99 of the median 5 s, ms | 58; 172 | 35; 95 | |
| At 6,200 | 79; 206 | 48; 139 | |
| At 9,300, for a minute | 106; 351 | **56; 159** | 30; 100 |
| Then: p99 of the worst 5 s; a write's median, ms | 440; 225 | 182; 123 | |
| Refused, of 560,000 | 68 | None | |
| The median machine: busy; packets sent a second | 83%; 122,000 | 83%; 91,000 | |
| The machines' CPU for an activation, ms | 3.60 | 3.52 | 4 |
| A host's shard thread; its disk threads; its optimizing compiler, in cores | 0.184; 0.063; 0.036 | 0.163; 0.066; 0.039 | |
| Hosts set aside with no fault: in the warm-up; afterwards | 8; 6 | 3; 4 | |
| A rack of 14 goes silent at 6,200 a second: worst 5 s; longest write, ms | 3,146; 4,719 | **3,686; 5,505** | 500; 1,000 |
| Refused in the 50 s from then | 22 | 14 | None |
| Every shard is whole again, s | 29 | 35 | |

No hold was lost, and a sample of over 50,000 calls kept every promise in each run.

- **The CPU for an activation says little here.** The machines were about 80% busy at a third of the load too, in both builds, presumably since turns shrink until they fill the cores. So 0.4.1 also meets the 4 ms when it is crowded. What the changes bought is the wait at that cost.
- **Packets fell by a quarter, where the design expected 60%,** and the disk threads did not gain. Whether turns were in fact spaced by 4 to 6 ms was not recorded. That is the first thing to look at.
- **The silent rack gives way first.** At worst 873 shards were unavailable, against 362. One machine had [hinted at that](one-score.md). The survivors' compilers went from 0.03 to 0.11 of a core for each host, which is a fifth of the machines, so the failover's code is cold. That is in both builds. It is traced [here](silent-rack.md), and [substitutes](planning-off-the-leases-thread.md) were not in this build.

A rack here is a fifth of all CPU, where in the target it is a ninth.
