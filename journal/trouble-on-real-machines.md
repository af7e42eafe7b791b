# Trouble on real machines

The judge of hosts, shared syncs and the scheduler were each tuned on one machine or in the simulator. These runs put them on separate machines,
beside release 0.2.0 (`e645d46`). [Scale](../docs/scale.md) has the method and the final figures.

## Every run on 40 hosts

All at 5,320 activations a second. Each letter is one set of machines, and runs are in order.

| Machines | Commit | Calm median, ms | Calm p99, ms | Machines' CPU for an activation, ms | Silent rack, longest call |
|---|---|---|---|---|---|
| A | `e645d46` | 8 to 11 | 23 to 41 | 7.2 | 1,942 ms |
| A | `b242773` | Its waits were not kept | | | |
| B | `3bf76ef` | 5.2 to 6.3 | 15 to 28 | 7.1 to 7.9 | 954 |
| C | `e645d46` | 5.8 to 8.0 | 17 to 31 | 8.5 | 1,761 |
| C | `e020c46`, while 240 other hosts ran | 8.6 to 10 | 32 to 49 | 8.1 | 987 |
| C | `5e762f6` | 10 to 12 | 32 to 41 | 8.4 | 799 |
| C | `e645d46`, calm only | 10 to 11 | 52 to 55, over 40 s | | |

The second and third rows of C looked like a regression in calm. The first guess was the other group on the same hardware, but the figure stayed once that had gone.
The last row is the control: the release had become slower still. So the machines drifted, and these runs show no change in calm either way.
Alternating short runs would have told more than one long run of each.

### Machines C in full

A sickness lasted 15 s. A pair is the p99 of the median 5 s and of the worst, in ms. "Now" is `e020c46`, and "again" `5e762f6`.

| | Release 0.2.0 | Now | Now, again | Goal |
|---|---|---|---|---|
| Calm p99, between the faults | 17 to 31 ms | 32 to 49 ms | 32 to 41 ms | |
| A host sends 20 ms late | 51, 53 | 32, 43 | 34, 48 | 1.25 and 2 times calm |
| Its disk does 200 operations a second | 156, 169 | 29, 34 | 33, 39 | The same |
| It stands still for 0.2 s of each second | 76, 85 | 37, 43 | 29, 36 | The same |
| It is starved of CPU | 532, 995 | 25, 30 † | 39, 41 † | The same |
| `SIGTERM`, and a start 10 s later: the worst 5 s | 55 | 50 | 46 | 1.5 times calm |
| It is killed: the longest activation | 342 | 377 | 255 | 150: **missed** |
| A rack goes silent: the same | 1,761 | 987 | 799 | 500: **missed** |

† That host had probably been set aside already, as one of the slowest machines.

| Activations a second | 5,320 | 10,000 | 15,000 | 25,000 | 37,000 |
|---|---|---|---|---|---|
| Release 0.2.0: p99, ms | 44 | 51 | 80 | 162 | 287 |
| Now (`e020c46`) | 31 | 49 | 56 | 110 | 246 |
| Now, writing and releasing in one call | 26 | 29 | | | |
| Release 0.2.0: the machines' CPU for an activation, ms | 8.6 | 5.8 | 4.2 | 2.6 | 1.8 |
| Now | 8.3 | 5.3 | 3.7 | 2.4 | 1.7 |
| Now, writing and releasing in one call | 7.5 | 4.6 | | | |

## What they showed

- **The first judge chased its own tail.** On `3bf76ef` it set 45 hosts aside needlessly in five minutes, with 20 elections. Each verdict gave the leader work, which
  made it look slow, so it handed over, and its successor did the same. Quiet labs and the simulator had shown none of it. After the thresholds were changed, one run had no
  election and one had one. Both still set a few of the slowest machines aside in calm, and about a dozen while the objects were loaded.
- **A sick host now costs about one second**, where it used to cost all of its sickness. On `3bf76ef` a starved host gave one second at 99 ms, and then 17.
- **A silent rack still takes 0.8 to 1 s**, although new terms open in under half of that in a lab. Where the rest goes was not found.
- **The CPU hardly moved.** The host's process has about a third of a core, and the tunnel as much again and more. At 8 ms an activation, the full target would take
  3,200 cores of such machines. One commit fewer, by writing and releasing in one call, saved 10 to 13%.
- **Loading** gave up at least once on every load machine with the release, and never with the new code, which also took 50 to 70 s against 82 to 93.

## A power loss

On `5e762f6`, all 40 machines lost power under load, and were started 2 s later. Two hosts did not start: they had been restarted earlier in the run, and the power loss
emptied the lab's own list of them, which `bench/scale` now syncs. Shards with both as members waited for them, as they should, so reading everything back stopped at 84%.
No answer was wrong, and `check` found nothing in 83,661 calls on one object in 200. The run was not repeated.

## 240 hosts

One run of `e020c46`: 240 hosts on 120 machines of four cores, in 14 clusters and a spare, with 60 racks, Azure's round trips and frozen disk readings.
It had 7.2 million objects and 32,000 activations a second, which is 8% of the target. From the 20th second, two hosts stood still for 0.2 s of each second.
The p99s are of the clusters that stayed.

| Event | Goal | Measured | |
|---|---|---|---|
| Steady, for 45 s | 1.5 times the p99 of 40 hosts | 60 ms, 162 at worst; nothing refused | **Missed** |
| A change reaches every host | 0.5 s | 0.16 s, from the first host | Met |
| Adding a cluster; retiring a live one; a dark one | 1.2 times steady | Worst 67, 57 and 91 ms. The live one's heir reached 412 | Met but for the dark one and the heir |
| The live one is safe to switch off | Two minutes | Not in 294 s; nor did the add's handover end | **Missed** |
| Three racks are killed: the slowest sampled write | 1 s | 1.1 s | **Missed** |
| Their replicas are rebuilt | 120 s | 96% by then | **Missed** |
| 2.5 times the load, for 40 s | The steady load served; normal in 5 s | 78,000 a second served, at a p99 of 1.6 s; normal in 3 s | Met |
| Holds lost; promises broken | None | None; none in 85,612 calls, of one object in 1,000 | Met |

No handover finished; [sending-records-unasked](sending-records-unasked.md) has the causes. In the dark cluster's heir, most claims of its objects ended as `UNAVAILABLE` and not
`STRANDED` (174,000 against 26,000), since a survey of every seat is rationed, and each was repeated until its timeout. The heir's p99 stayed near 60 ms.
The script was not rehearsed at a smaller size, and objects were not read back afterwards.

## Taking turns on 40 machines

Since the machines drift, `e8732f39` and the release then took turns, three times each, with two sets of data on the same disks and addresses. Each turn had other victims.
A pair is the p99 of the median 5 s and of the worst, in ms.

| | 0.2.0 | Now | 0.2.0 | Now | 0.2.0 | Now |
|---|---|---|---|---|---|---|
| Calm | 39, 65 | 35, 46 | 36, 100 | 27, 36 | 41, 46 | 30, 36 |
| A host stalls | 93, 97 | 25, 33 | 84, 93 | 36, 37 | 88, 92 | 28, 31 |
| One is starved | 166, 252 | 26, 37 | 3,138, 3,785 | 33, 36 | 6,291, 7,143 | 35, 38 |
| One is stopped | 33, 46 | 26, 31 | 40, 73 | 29, 30 | 44, 62 | 30, 33 |
| It starts again | 44, 52 | 29, 46 | 43, 68 | 24, 34 | 60, 93 | 35, 45 |
| One is killed | 35, 41 | 28, 33 | 37, 40 | 25, 27 | 58, 62 | 38, 43 |
| A rack goes silent | 383, 1,712 | 37, 216 | 424, 1,786 | 62, 371 | 379, 1,696 | 69, 168 |
| Its longest activation | 1,974 | 655 | 2,179 | 905 | 1,950 | 1,122 |
| The machines' CPU in calm, µs | 9,220 | 8,547 | 9,525 | 8,167 | 9,504 | 8,699 |

Two things were wrong with the script.

- The rack went silent 8 s after the kill, and calls that it caught are dated just before it. So the kill's longest call cannot be read from these runs; [failover](failover.md) has traced ones.
- In the release's second turn, one load process was still waiting for a call when its hosts were ended and the other build's took their addresses. It lost its sessions then, and reported two objects
  at older versions. Those answers very probably came from the other set of data: its sampled history broke no promise but that on evictions, all of which came after the switch. The times of the two answers were not recorded.

A second power loss, on `e8732f39`, was read back whole. `check` reports its 73 sampled evictions as breaches, since it cannot know that the cluster was down for 10 s.

## 160 and 360 hosts

The script was rehearsed on 160 hosts (`93cafe6d`), which showed three things. One load machine cannot carry over 6,000 activations a second, and gave the two largest clusters a p99 of 200 ms by itself.
Slow machines passed probation and were set aside again, up to seven times in three minutes. And a burst stops a rebuild, so it must come after it.

The run of 360 is in [Scale of 0.3](scale-of-0.3.md#fourteen-clusters). Of the dark cluster's own claims, 47,519 ended as `STRANDED` and 474 as `UNAVAILABLE`, so listing travellers works at that size.
Why its steady p99 is well over twice that of 40 hosts was not traced. Each of its machines ran two hosts, and the labs' delays between regions.
