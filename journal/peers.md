# The race with the peers

Release 0.2.0 was compared with etcd and with SOFAJRaft on its default log, and led both. That flattered it. So the Java peers
now get the hosts' Java options, a tuned setting each, and two more rivals: Aeron Cluster and Apache Ratis.
[The drivers](../bench/peers/README.md) list the settings. **Tuned Aeron Cluster beat Tenure here, by about half.** In [one later round](final-timings.md) it led by 7%.

## The runs

Cycles per core-second, every run, on virtual machines of 32 AMD EPYC cores that ran nothing else. The peers warmed up for 15 s and were
measured for 8 s; Tenure for 25 s and 15 s, which favours it if a peer was still compiling. `bench/run` gives all the same warm-up.
On the second machine the two releases and the peers took turns.

| | First machine | Second machine |
|---|---|---|
| Tenure, `e645d46` | | 20,990; 22,400; 26,290 |
| Tenure, `f02f624` | | 18,920; 24,930; 20,380 |
| The same, writing and releasing in one call | | 22,680 |
| Aeron Cluster as shipped, with syncing on | 17,480; 19,060; 22,510 | 17,310 |
| Tuned | 34,080; 35,160; 34,110 | 25,660; 30,220; 39,340 |
| Tuned, 64 objects a call | 48,980; 50,630; 50,630 | |
| SOFAJRaft with the hosts' Java options | 9,470; 14,850; 14,060 | |
| Tuned | 13,040; 15,510; 14,350 | 14,950 |
| Tuned, with its segment log | 13,940; 13,310; 13,380 | |
| Ratis, tuned | 716; 968; 857 | |

## What they show

- **The goal, twice each peer as shipped and ahead of each at its best, is missed.** Tenure is 0.9 to 1.2 times Aeron Cluster as shipped,
  and about 1.4 times SOFAJRaft. Tuned Aeron Cluster also did more cycles a second (117,000 to 144,000, against 89,000 to 120,000) at a lower p99 (18 ms against 42).
- **Flat out, `f02f624` was no cheaper than the last release.** The pairs give 0.90, 1.11 and 0.78. Three such runs cannot tell a loss of a tenth from chance.
  [Shared syncs](shared-syncs.md) and [packets](sharing-packets.md) aim at light load, where batches do not form by themselves.
- Writing and releasing in one call gave a fifth more than the run before it. That is one run, and within the spread of the others.
- A wrong guess was that SOFAJRaft's default log held it back: its segment log gained nothing. Its separate log in pure Java could not be had for 1.4.1.
- Ratis ran on one ordered client stream here. It now has 32, and appends 5 ms apart: on a busy machine 650 against 490, one run each, at the same 1,600 cycles a second.
  On one stream its profile's largest entries were context switches and wake-ups, as each entry passes through half a dozen threads. No setting was found that changes its order of magnitude.
- The peers do less: no store, snapshots or leases, one group, and an answer after two syncs of three.

## Under stalls

`bench/run --quick --only quorum`, once, at commit e6800af0, on eight cores of its own in a machine that was otherwise **busy**.
Five servers each, 2,000 activations a second for 10 s; the p99 and the longest wait, in ms.

| | Calm | A follower stalls | The leader stalls | The leader is killed |
|---|---|---|---|---|
| Tenure | 13; 27 | 102; 223 | 227; 428 | 356; 557 |
| SOFAJRaft | 10; 28 | 19; 59 | 209; 232 | 2,101; 2,200 |

Tenure's longest gap is a quarter of the peer's, but it loses under stalls. One of five hosts is in 60% of the shards, so the first stall alone holds up 1.1% of a 10 s run before the host is set aside.
The simulator, where computing is free, gives 101 ms for the follower in the first 5 s, and 1.9 from 2 s on. A majority never waits for a follower, and waits for its leader at every stall.
Tenure's leader was then set aside only at its second stall; it now goes at the first, which has not been raced.
