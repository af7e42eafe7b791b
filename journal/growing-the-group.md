# What broke on the way to 3,000 hosts

These were runs of the first release, at up to 8,000 activations a second. No answer was wrong at any size.
[Later ones](carrying-the-load.md) had more load.

| Size | What broke | Why | Change |
|---|---|---|---|
| 3,000 simulated, 1,024 shards | The run had not ended after 10 minutes | The simulator's own check hashed each host's whole shard map at each change | The timing scenario leaves that check out, and takes 2 minutes |
| 150 on one machine | 217 healthy hosts were replaced | [Load was taken for slow hosts](busy-or-slow.md) | Widespread lateness is put up with |
| 300 | One machine had over twice the mean of hosts | Four racks in every cluster make the largest rack 5% of the group | Large clusters get more racks |
| 1,000 | `zaf` stalled for 14 s during a retirement, and its hosts lost their leases | It is the smallest cluster, so it got the smallest machines, but it keeps directory slots | None in the product; see below |
| 3,000, up to 76 on a machine | The cluster of 505 took over a minute to open its shards | 240 hosts missed their heartbeats while they started, and came back at four a second | Longer patience, and fewer pushes |
| 3,000, under load | Each retirement took the others' p99 to seconds, and one ended sessions in two clusters | Not established. Handover is paced by host, not by cluster. Late hosts were replaced from 2 s in | [Handover is paced by its receiver](pacing-handover.md). The worst p99s went from 3.2 and 6.8 s to 63 and 89 ms |

## Coming back at four a second

Admissions are batched, so the controller's log was not the limit. Reading the code gave three causes,
each of which wastes more work the busier the leader is:

- A host that is marked down gets no pushes, and fetches. It gave up on a fetch after 1 s, threw the
  late answer away, and asked again. The leader's query before admitting a host did the same. Both now
  double their wait, up to 4 s. With a round trip of 1.5 s a host was never admitted, and now is
  (`BusyClusterTest`).
- A heartbeat's answer named the leader's latest entry, even while the push of it was still resting,
  so hosts fetched what they were about to be sent. It now names the latest entry pushed.
- The rest between pushes assumed 20 µs a send. It is now 200 µs, so 0.1 s in a cluster of 500.

The next start served 70 s after it began, against about 135 s. It also had 88 machines in place of
60, so how much of that the changes earned is not known.

## The directory does not follow a cluster's size

Slots go to clusters by distance alone, and every creation writes to five of them. So a small, remote
cluster can carry as many directory writes as the largest. Its hosts held twice the bytes of the
largest cluster's. In the first try at 3,000 hosts, with `zaf` on three machines of 2 cores, the
preload made it go dark. Slots are [now weighed](carrying-the-load.md#sharing-the-directory-by-size) by a cluster's hosts.

## A wrong guess: that cost follows the load

The plan was 400,000 activations a second on about 1,400 cores, from the cost of a cycle on a few busy
hosts. That cost depends on batching. With a few activations a second on each host nothing batches: every
commit wakes two threads on each of three hosts, and syncs three disks. One machine with 24 hosts made
80,000 context switches a second, and spent nearly as long in the kernel as outside it. The same cores would
serve far more as a few hundred hosts than as 3,000. A full test needs a machine for each host.
