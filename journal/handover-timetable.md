# A timetable for handover

[One pacer](headroom.md) has replaced it.

## The problem

A retirement's worst 5 s were [2 to 8 times steady at the heir](unfelt-changes.md), where 1.2 is the goal. A cluster of 6.4 million objects on 20 hosts must also be through in 90 s,
which is some 5,000 objects of 3 KiB a second for each host, with their names.

## What it costs

[`causes.py`](../experiments/change-causes/README.md) with `--profile` and the JVM's logs, on 18 hosts and 12 shared cores, one run each:

| Suspect | Seen |
|---|---|
| Work for each record | An heir's core thread took about 90 ms a second more than a bystander's, for 3,200 records a second and its backups' share. That is 28 µs each, against a [roofline](parcels.md) of 25. No redesign of the path would gain much |
| The pace | A host's share grew with time, whatever there was to do. So a small handover went faster than it needed to, and a large one ended at twice its mean rate |
| Longer collections | They copied 7 to 9 MB at the heir, and 3 to 4 MB elsewhere. Senders widened their windows until a step took a second, so that is put down to parcels that waited for the heir's share |
| Other pauses | 12 to 33 ms at every third collection, on most hosts and with no change at all. Marking had shrunk their heaps below the threshold that starts it again, and unloaded classes each time |
| Compiling | An heir threw 30 to 50 optimised methods away in the first 4 s, among them `RecordTurn.accept`, and its compiler took 0.18 cores against a bystander's 0.06 |
| Owned records | Each shard with one sent the heir an empty parcel every second, which cost a round there. Found by reading |

## Options

| Option | Why, or why not |
|---|---|
| A lower share that grows faster | The end is then faster still |
| Steer by the clients' waits | They vary twofold with no change at all |
| **The sender spreads what it has over the owners' minute, and the heir takes it as it comes** | Chosen. The even rate is the lowest peak that meets the deadline, and nothing waits in a heap |

The least rate is a cluster's and not a host's, or 200 hosts would flood an heir of three. An heir says whether it has clients, since a cluster is often emptied before it is retired.
A sender says whether it keeps a timetable; for one that does not, as of 0.3.1, the heir's share grows as before.
A parcel has about 5 ms of the rate, from 48 to 256 KiB.

## Measured

`causes.py` on 32 cores, with a touched heap of 1 GiB, in turns; **one run each**. The worst 5 s over steady, of all that stay, the heir and the others:

| Run | Before | With the timetable |
|---|---|---|
| `36 12:retire` | 3.94, 4.04, 3.90 | 1.12, 1.34, 1.08 |
| With `--shards 128` | 1.89, 4.04, 1.30 | 1.97, 2.21, 1.97 |
| `68 12:retire --shards 128 --stored 600000 --names 300000` | 3.07, 5.43, 0.89, over a steady p99 that was nearly double | 6.62, 10.49, 5.26 |
| There, records a second | From 4,700 up to 26,400; through in 40 s | 8,900 to 12,900; through in about 52 s |
| There, the heir's p99 in a usual second; in the calm ones around, ms | 20; 13 | 16; 11.5 |

Only the second pair had the machine's processors to itself. In the first row before and the third after, a few seconds in which every cluster stalled make the figure; their cause was not found.
**So 1.2 is not shown**, least of all at the heir, which also has half as many players again. The changes were timed only together.

The large run's first 8 s had up to 73 ms at the heir, since cold code ran at the full rate. So the rate now starts at a fifth, which these runs did not have.

## The seconds in which every cluster stalls

Those made the heir's 10.5, so the large run was repeated with a bystander: a thread outside Tenure that syncs one page of the same disk every 10 ms. One run each, on `4ec21e6d`:

| All 18 hosts' data on | Steady, ms | Heir's worst 5 s over that: with no event; in the retirement | The others' | The machine's own processors waited, core-seconds |
|---|---|---|---|---|
| One disk | 14 | 1.7; 18.9 | 1.5; 11.3 | 885 |
| Memory | 11 | 2.4; 2.6 | 2.9; 1.7 | 164 |

In the first, each second in which the others' p99 passed 30 ms had a bystander's sync of 10 to 63 ms, where 3 to 8 was usual, and the hosts got no more CPU than before.
So **those stalls are the machine's**: its one disk, or its virtual processors, which these two runs do not tell apart. A handover that writes 120 MB a second to that disk may well provoke them.

What is Tenure's shows in the calm seconds. The others stayed at their steady p99, and the heir's was about twice theirs, with half as much work again on its shard loops. So 1.2 is missed there by about that factor.

## What bounds a large one

On 60 machines with 19 million objects, a live cluster of three hosts took 184 s to retire, though it had only half a million. It also kept directory slots, which are dealt by distance and not by size, and shipped over 6 million entries.
Its hosts sent about 18,000 a second each, which is two minutes for those alone. That they were at their quarter of the thread is inferred. Another cluster went dark meanwhile.

A new primary also sweeps its shard from the start, even if the leader has counted it already, and some 600 primaries a second moved in that run. Neither was changed.

## Under overload

On 60 machines whose hosts refused 8% of their claims, an earlier build's handovers dragged on for minutes. Two things were changed for that, and neither has been timed there.

- A host that refused claims gave handover 4% of its thread. It now keeps up to 12%, since unfinished lists make claims dearer.
- 1 to 6% of the shipped names were undecided, and took 880,000 ballots. An import told its decisions once four keepers of five had voted. The fifth still had those keys locked, and left them.
  Each keeper is now told after its own vote, and again if it leaves any. `ImportTest` shows that cause; that it was the only one is not shown.

## Cost

A handover of middle size takes up to 50 s where it took 15 to 40. So does copying a class that is newly protected, or one that has lost a standby.
