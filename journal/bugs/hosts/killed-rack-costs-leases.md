# A killed rack's complaints swamp a crowded leader

**Mended in the simulator.** The changes have not run on real hosts. No answer was wrong.

## How it showed

In [the run of 3,010 hosts](../../crowded-target.md), on 97ef910d, the processes of a rack of 70 were killed in each of three clusters. 480,000 activations were refused. A frozen rack of 56 among 450 hosts had cost no lease.

| Hosts | 448 | 378 | 322 |
|---|---|---|---|
| A new leader, s after the kill | 2.2 | 2.9 | None |
| The rescue was planned, s | 6.7 | 7.1 | 4.6 |
| Leases lost; the last at, s | 2,097; 41 | 486; 20 | 627; 10 |
| In the next 65 s the leader's control thread ran; waited for a core, s | 16; 38 | 14; 34 | 13; 37 |
| Connections refused or broken, thousands | 302 | 419 | 359 |

The machines were about 95% busy. So the thread got under a third of a core, and it used a fifth before the fault. The other voters were as short. No collection on a leader took over 0.3 s.

## The model

With the patch's two new steps:

    bench/model LargeCluster 448 4096 6 sessions=300 skip=4000 load=2 slow=4 charge=150 run=1000 \
      crash=r2 run=2000 run=2000 run=2000 run=2000 run=4000 run=4000

The voters' control threads take four times their real CPU time, and every control thread 150 µs more for each packet. The leader is then about 85% busy before the fault. Such a run does not replay, and each row is one run, of 9e494616.

| 75 hosts fail | Complaints a second, in the first 2 s | Elections | Leases lost | Calls refused | The last, before |
|---|---|---|---|---|---|
| Killed | 8,700 | 2 | **682** | 8,690 | Not over at 16 s |
| Silent; watched for 8 s | 540 | None | None | 174 | 4 s |
| Killed, with change 1 | 1,530 | None | None | 1,170 | 8 s |
| With 1 but no gathering of broken connections, 2, and bounded batches | 2,190 | None | None | 1,686 | 8 s |
| **With the patch: 1, 2 and 3** | 2,050 | None | None | 140 | 2 s |
| The same on another seed; watched for 8 s | 1,840 | None | None | 459 | 4 s |

The first row goes as the real run did: a living leader is unseated, and then all leases end, twice over.

## The cause

1. **Complaints had no bound.** A host tells the leader of each refused connection, and repeats its word on a late peer every 75 ms, until the verdict reaches it through the log. That waits behind the complaints, which were four fifths of the leader's messages.
   Its Raft rounds starve, and the next leader gets the same flood. A silent rack refuses no connection: at least two thirds of these complaints were of such.
2. **A pass over the map for each verdict.** A killed rack's verdicts come one by one, and so do the ends of its waits for substitutes. `TermIssuer` read all 12,288 shards each time, in about 10 ms.
   With `slow=4` alone and 2,000 sessions, that was 18% and then 34% of the leader's samples in two spans of 2 s, but cost no lease. With no slowing, the first second took the thread 1.4 s, against 0.17.
3. **A killed voter sent signatures to the leader.** Where four voters are asked, the dead one's refusal had the last asked too, though three were still to answer. The last is the leader. One of the three clusters is known to have lost a voter, and the largest did not.

The first guess was the second cause alone. Planning is on other threads, and was not a large part of the samples.

## The patch

| Change | By itself |
|---|---|
| 1. From 48 hosts on, and once all run 0.5.0, the leader answers one complaint at a time. A host sends no more while that is 25 ms overdue, and gathers broken connections until it comes | The third row. Among 64 hosts at 1 ms a packet, with 2 beside it: 316 complaints against 5,707 |
| 2. A large cluster rests 8 µs for each shard after a pass | Not run alone. With 1, the passes were 11% of the first span's samples, against 18 |
| 3. More voters are asked only if too few are left for a majority | In its test the leader got 509 of about 550 polls, and now under a tenth |

Two new tests in `CrowdedVotersTest` fail without it, for 1 and 3. Change 2 has none. Twelve related classes pass, with 129 tests. The whole suites and the seeds were not run, and a build with Error Prone did not finish.

| Other options | |
|---|---|
| Few open `Batches`, as for signatures | With 2,000 sessions, and beside 1 and 2, a lagging leader got 560 batches a second against 2,120. Left out: the load has few sessions, and a silent leader would hold the batches up |
| Pacing complaints by the grace | Not built. Hosts learn the grace from the leader that is behind |
| Complaints through the relays | Not built. It would cut the first burst too, and add a hop to every verdict |

## What is not shown

- **That this was the real run's cause is inferred.** Hosts do not count messages by kind. The model's costs were chosen to leave the leader little room, and were not measured.
- The simulator refuses every packet to a dead port, where a host dials again only after 50 ms. So it overstates those complaints.
- The largest cluster lost its leases again from 19 to 30 s, after the same shards were placed a second time, and sessions expired. That wave was not traced, and the patch may not end it.
- The leaders' descriptors rose from about 1,600 to between 3,500 and 5,600. Nothing explains that.
- The patch makes no room. Among 64 hosts at 3 ms a packet, with 1 and 2, the leader kept its office and 79 leases were lost. Without them it was replaced by a host that was not slowed, and none was.
- Under a leader that lags by over 225 ms, complaints now lapse between repeats. A bad link may then be judged only once it is stuck, after 2 s. That was not tried.
