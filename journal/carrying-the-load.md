# What capped 90 million objects at 250,000 activations a second

The figures are in [Scale](../docs/scale.md). [The first large runs](growing-the-group.md) spread a small load
over 3,000 hosts. These gave fewer cores to a tenth as many hosts, and served 31 times the load.

## Packets set the size of a machine

An echo test between machines passed 85,000 to 135,000 packets a second each way, whether they had 4 cores or 8,
because one thread tunnels them. In a cluster of dozens, a host's commits are spread over so many peers that few share
a message: an activation cost about 33 packets. So the runs use many machines of 4 cores, with two hosts each.

## Sharing the directory by size

Slots went to clusters by distance, up to eight each. The smallest cluster, with 2% of the traffic, could
then take two commits for half of all new names. A cluster's share of the 80 places now follows its hosts, with a
quarter's slack, and distance chooses within that. The price is that a small, remote region more often asks a
neighbour. Only lists that must change do, so a cluster that grows later gains none. The old way was not raced
at this size; at 3,000 hosts it had made the smallest cluster go dark.

## What broke

| Run | What | Change |
|---|---|---|
| 68 hosts | Creating names on cold hosts left directory shards unavailable for up to 47 s, and ended three sessions. Errands had no admission | Errands queue like clients' calls, and the preload has fewer in flight. Creating 90 million then replaced three hosts, and no host lost its lease |
| 270 | The preload's windows are not fair. The slowest generator took 521 s and the fastest 303 | None. `--preloaded` at least lets a population grow in stages |
| 270 | A near-full machine passed its threshold by 373 MiB, as one had by 7 MiB at 68 hosts. Copies were turned away, but a substitute's new writes and their garbage reserve nothing. Two hosts sharing the disk made it worse | [Writes need room too](stale-disk-readings.md#writes-need-room-too) |
| 270 | Copying at the default 32 MiB/s a host, on machines 75% busy, took the p99 from about 1 s to refusals. The 70,000 unanswered writes fall in those 50 s, in the cluster with the full machine; which of the two caused them is not known | [Copying gives way to clients](repair-at-peak.md) |
| 3,000 | A rack of 60 died, the leader lost its office while replacing them, and its successor marked 59 healthy hosts down | [Hosts dial less during an election](following-the-controller.md#finding-a-new-leader). That mended a like failure on one machine, and was not tried at this size |
| 42, power loss | The lab's own `hosts.json` and `host.json`, rewritten at a restart 25 s earlier, came back empty on four machines. No host's data was affected | `bench/scale` syncs them. That run's disks were scanned from the plan |

## Wrong guesses

**That a rehearsal's load for each machine would carry over.** 68 hosts had served 3,700 activations a second on
their busiest machines, which is what 400,000 put on the busiest of 135. The large clusters shed at once.
One machine in the largest had shed 11 million calls when the median one had shed about 0.6 million, and that cluster still shed
at 250,000. The placer gives every host an equal share, and knows nothing of its speed. More machines
were asked for than came; whether 170 would have carried 400,000 is not known.

**That less load would leave idle cores.** Going from 70,000 to 175,000 offered took the rehearsal's machines only from about
70% to 75% busy, and the full run's burst did the same. Batches grow with the load, so a machine's idle time
says little about its headroom, and its p99 says more.

**That the changes could all be judged in one run.** Killing racks before the retirements left three clusters overloaded
to the end. The report now also gives the clusters that no event touched.

## The same fault, in small

With [the same data and load for each host](scale-of-0.2.md#a-rack-at-peak) on 28 hosts, `e388642` lost a rack and refused
nothing. The threshold was still passed, by 231 MiB. The disk filled at about 7 MiB a second for 30 s past it, while the
lost rack's copies were still waiting, so those were not the cause. It then got 800 MiB back in two steps, and
went on rising and falling for the rest of the run. Whether one host to a disk would have stayed clear was not tried.

A wrong step: the hosts were stopped when their own part of the run ended, 13 s before the load's. That ended
every session, and the report counted 283,310 lost holds. Each sampled one was 8 to 11 s after the stop.
