# A killed rack swamps a crowded leader

**Mended where a host may lower a thread's niceness, as far as one run shows.** Elsewhere leases still lapse, for about a second. Either way, calls wait for several seconds. No answer was wrong, and no owner lost an object.

[A later trace](../../lost-rack.md) puts the planner first too, and gives pods the same precedence with no privilege.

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

    bench/model LargeCluster 448 4096 6 sessions=300 skip=4000 load=2 slow=4 charge=150 run=1000 \
      crash=r2 run=2000 run=2000 run=2000 run=2000 run=4000 run=4000

It needs more than 12 GiB of heap. The voters' control threads take four times their real CPU time, and every control thread 150 µs more for each packet. Such a run does not replay, and each row is one run, of 9e494616 but for the last.

| 75 hosts fail | Complaints a second, in the first 2 s | Elections | Leases lost | Calls refused | The last, before |
|---|---|---|---|---|---|
| Killed | 8,700 | 2 | **682** | 8,690 | Not over at 16 s |
| Silent; watched for 8 s | 540 | None | None | 174 | 4 s |
| Killed, with change 1 | 1,530 | None | None | 1,170 | 8 s |
| With 1 but no gathering of broken connections, 2, and bounded batches | 2,190 | None | None | 1,686 | 8 s |
| With 1, 2 and 3 | 2,050 | None | None | 140 | 2 s |
| The same on another seed; watched for 8 s | 1,840 | None | None | 459 | 4 s |
| **With 1 as it was kept, 2 and 3** | 2,200 | None | None | 141 | 4 s |

The first row goes as the real run did: a living leader is unseated, and then all leases end, twice over.

## The causes

1. **Complaints had no bound.** A host tells the leader of each refused connection, and repeats its word on a late peer every 75 ms, until the verdict reaches it through the log. That waits behind the complaints, which were four fifths of the model leader's messages.
   Its Raft rounds starve, and the next leader gets the same flood. A silent rack refuses no connection.
2. **A pass over the map for each verdict.** A killed rack's verdicts come one by one, and so do the ends of its waits for substitutes. `TermIssuer` read all 12,288 shards each time, in about 10 ms.
   With `slow=4` alone and 2,000 sessions, that was 18% and then 34% of the leader's samples in two spans of 2 s, but cost no lease.
3. **A killed voter sent signatures to the leader.** Where four voters are asked, the dead one's refusal had the last asked too, though three were still to answer. The last is the leader.
4. **The failover takes the leader's core.** Within a second of the kill, the voters' machines go from about 70% busy to about 95%. The control thread then has most to do, and waits its turn among the threads of fourteen hosts.

The first guess was the second cause alone. The next was the first three, since the model then lost no lease even with `slow=6 charge=220`. But its threads keep their speed through the fault, so it could not show the fourth.

## The changes

| Change | By itself |
|---|---|
| 1. From 48 hosts on, and once all run 0.5.0, a host's complaint waits for the leader's answer to its last. Those made meanwhile go as one. Word of a slow answer is sent at once, or dropped if the leader's is 25 ms overdue | The model's third row. Among 64 hosts at 1 ms a packet, with 2 beside it: 316 complaints against 5,707. Both are of its first form |
| 2. A large cluster rests 8 µs for each shard after a pass | Not run alone. With 1, the passes were 11% of the first span's samples, against 18 |
| 3. More voters are asked only if too few are left for a majority | In its test the leader got 509 of about 550 polls, and now under a tenth |
| 4. The control thread takes niceness -10 where Linux allows it. The threads that it starts do not | Among fourteen spinning threads on four cores, one got 0.76 of a core against 0.28. With a scheduling group for each process, 0.43 against 0.17 |

Change 1 at first dropped every complaint while the answer was overdue. A host that accuses two peers by turns could then be heard on only one of them. `ComplaintsTest` has that, a lost answer, a new leader, a host of 0.4.1, and a bad link under answers that take up to 100 ms.
`CrowdedVotersTest` fails without 1 or 3, and `PrecedenceTest` covers 4. Change 2 has no test.

## On real machines

448 hosts ran as root on 32 machines of eight cores, and a rack of 70 was killed at 15,000 activations a second. Each column is one run, and the four took 111 core-hours. The first two shared their machines, with 6 million objects. So did the last two, with 4 million and a shorter play.

| | Before, 61bd9b00 | Changes 1 to 3 | The same again | **1 to 4** |
|---|---|---|---|---|
| Activations refused | 213,984 | 29,186 | 17,863 | **116** |
| Leases lost | 413 | 367 | 309 | **None** |
| Most were back; all, s after the kill | 13.4; 22.7 | 5.3; 13.0 | 5.1; 5.3 | |
| A new leader, s | 11.1 | 2.2 | None | None |
| The first leader's last verdict on the rack, s | 1.8 | 2.4 | 2.1 | 0.6 |
| The rescue was planned by the leader that stayed, s | 14.3 | 4.8 | 4.3 | 3.1 |
| Every shard was available, s | 39.2 | 14.3 | 12.2 | 8.7 |
| Every shard was whole, by the leader's log, s | 43.3 | 26.4 | 19.9 | 23.6 |
| Shards that the rack left short | 7,600 | 6,000 | 5,800 | 7,300 |
| The rack had a voter | Yes | No | Yes | Yes |
| Complaints that were heard | Not counted | 6,658 | 6,487 | 7,881 |
| Connections refused or broken, thousands | 377 | 216 | 179 | 59 |
| Stolen from the first leader's machine in the first 5 s | 7% | 23% | 5% | 5% |

The third run had only three quarters of its load, as two of eight generators failed. The machines differ too much from minute to minute for one pair of runs to give a factor.

**The second run showed the fourth cause.** It had few complaints, yet the leader's log shows turns of 0.3 to 0.6 s, and the leases that lapsed had last been renewed before the kill. Its successor judged the same 70 hosts again, and gave leases in three bursts, at 4.3, 5.3 and 9.1 s.
A renewal waits for a round of Raft, and a round for several turns of the leader and its voters.

**The second wave of lost leases** came there at 8.8 s, for about 90 hosts, while the rescue and its terms were being committed. That was the same starvation. The second placement, when the wait for the lost hosts ended, cost no lease in these runs.

**The gain of 4 lies in the first seconds, it seems.** Over the 40 s after the kill, the leader's thread still waited 1.5 times as long as it ran, against 1.8. Earlier trials of [a higher priority for the serving thread](../../dense-runs.md) gained nothing, on machines with idle cores.

## Other options

| Option | |
|---|---|
| Few open `Batches`, as for signatures | With 2,000 sessions, and beside 1 and 2, a lagging leader got 560 batches a second against 2,120. Left out: the load has few sessions, and a silent leader would hold the batches up |
| [A late poll waits a quarter of the grace before it asks the leader](../../../experiments/spared-leader/README.md) | With `slow=6 charge=220`, one run each: 240 polls a second at the leader against 860, and 89 refusals against 395. Left out: the second real run averaged 260 late polls a second after the kill, as many as at its start |
| A longer host lease | Not run. The second and third runs' gaps were mostly within 1.5 s of the lease's 5, so 10 s should outlast them. It would shorten no failover |
| Pacing complaints by the grace | Not built. Hosts learn the grace from the leader that is behind |
| Complaints through the relays | Not built. It would cut the first burst too, and add a hop to every verdict |

## What is left

- **Calls still wait.** In the last run the worst 5 s had a p99 of 6.4 s, and the longest write took 9.4 s. The verdicts were in at 0.6 s, but planning, on threads of the usual priority, took until 3.1.
  The wait for substitutes is 2.4 s, so 7,335 shards seem to have gone on short-handed first, and 13 were down to one copy. Putting the planner's threads first too has not been tried.
- **Change 4 needs root, or `LimitNICE` as in the systemd unit.** Only root and an unprivileged user, for whom nothing changes, were tried. The chart's pods cannot have it. It ranks the thread only within its own control group, if that has a CPU weight.
- **The first run's worst is not explained.** Its largest cluster lost leases again from 19 to 30 s, and its leaders' descriptors rose from about 1,600 to between 3,500 and 5,600. Neither came again, even without the changes: no voter ended with more than 1,700.
  In the model each host opens one more link to the leader, for signatures, which accounts for about 370. Spares beside the links of a leader that does not read may be the rest.
- That complaints swamped the real leaders is inferred from the model and the first two columns. The old build does not count them.
- Under a leader that lags by over 225 ms, complaints of lateness lapse between repeats. A bad link may then be judged only once it is stuck, after 2 s. That was not tried.
