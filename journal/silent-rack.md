# Where a silent rack's seconds go

## The problem

[Seventy crowded hosts](seventy-crowded-hosts.md) stalled for 3.7 s when a rack went silent, against 0.4.1's 3.1 s and a goal of 0.5. The simulator, where computing is free, takes 0.25 s.
The suspects were [the judge's new rules](one-score.md), planning, and cold code.

**The goal is missed.** The verdict is on time. What follows it is short of CPU, most of all because the compilers take it. No figure below shows a gain on real hosts.

## The timeline

Seconds after the silence, one run each, all on 80979e11 or just before. The machines' columns come from their logs and from a poll each second.
The lab is [ten hosts, two to a core](../experiments/silent-rack/README.md), after 100 s of load, and gives medians.

| | Lab | 70 hosts; again | 450 hosts |
|---|---|---|---|
| Verdicts | 0.22 | 0.26; 0.22 | 0.40 |
| Planned | 0.58 | Under 1; 0.57 | 1.65 |
| Hosts have applied the terms | 0.64 | | |
| Backups have joined | 0.79 | | |
| Primaries have reported | 1.06 | | |
| Open | 1.12, and the last at 1.35 | Half at 2; all by about 2 | Nine in ten by about 2.5 |
| The longest activation | 1.86 | 3.8 in the second | 5.8 |
| p99 of the worst 5 s | 1.45 | 3.7; 2.7 | 4.0 |

So the judge was not the cause, and 0.4.1's verdicts were later, at 0.37 s. Two runs of nearly the same build differ by more than the builds did, so it is not shown that 0.5.0 is worse.

## Who has the cores

Core-seconds for each second, of the 56 survivors on 32 cores, in the first of those runs:

| | The 10 s before | The 20 s after |
|---|---|---|
| Shard loops | 8.4 | 7.7 |
| Control | 1.8 | 1.9 |
| Disks | 3.6 | 1.8 |
| The first compiler | 0.1 | 0.9 |
| The optimizing compiler | 2.0 | **6.9** |

The loops had a quarter more calls and got no more CPU, while the machines stayed 95% busy for 8 s. In the lab a loop ran for 13% of the time and waited for a core for 80%.
The failover's own work is about 0.1 s of CPU on a host, and its profile is flat. But it is a chain, and each link runs at a sixth of its speed. Single hosts' loops then stood still for 0.5 to 1.1 s, and held up their cells.
The slow calls end spread out until 4 s, at no one moment, so no timeout is behind them.

A host's log of compilations shows few traps: about twenty. Most of the work is first compilations of lukewarm methods, such as Raft's and the messages' parsers, which the failover pushes past their thresholds.
The first compiler adds some 200 methods, and 0.17 s of CPU, in the first 1.5 s.

## What was tried

| Worst 5 s, ms | Lab | 70 hosts |
|---|---|---|
| As it was | 2,097 after 60 s of load; 1,450 after 100; 1,057 after 170 and an earlier verdict | 2,671 |
| The first compiler alone | 1,122 | |
| The optimizing one at nice 19 | 758, after an earlier verdict | |
| At nice 10 | 676, but half of the rack had left before | 3,539, with 7% stolen against 3 |

**A lower priority was a wrong guess,** or at least is not shown. Both lab runs that favoured it had a verdict in the seconds before the freeze, which compiled the failover's code, and perhaps it caused those.
On the machines the compiler was still three times as busy before the fault, and the steady p99 was 144 ms against 72. [The patch](../experiments/silent-rack/nice.patch) is not in the product.

| For the plan's 0.35 to 1.25 s | Outcome |
|---|---|
| [Substitutes in every placement](../experiments/substitutes/README.md) | Takes all of it, at the price of a stored format and of rules in the log's replay. Hosts still apply and open every term. Not finished |
| The leader keeps a drilled plan for each rack | On paper: about 23 MB and 5% of a core among 450 hosts, and nothing for the leader's own rack |
| Remembering each case within a cell | On paper: 2,000 cases for 5,700 shards |
| **The tables side by side, each sent when it is ready, and no revising within a cell** | Kept. Revising was 27% of the plan's CPU in a profile. Not timed |

One suspect was real, though in none of these runs the main cause. A host that was leaving gradually was not tried with its rack, and its shards waited until it was down.
In the simulator they now go on after 0.59 s, in place of 1.21. Among 450 hosts, where dozens are set aside at any time, most racks probably have such a host.

## Two thousand simulated hosts

One seed each of `LargeCluster`, just before 6481bb19. A rack of nine loses its power.

| Hosts; shards a table; activations a second | Longest write, ms | Longest creation | Refused |
|---|---|---|---|
| 451; 2,048; 797 | 246 | 248 | None |
| 2,000; 256; 126 | 544 | 983 | None |

So the larger is slower, though with so few shards and calls most of its hosts have no witness, and the two cannot well be compared. With 2,048 shards it had not finished after 13 minutes in a heap of 24 GB.
With only the signatures of 266,000 activations a second, and a leader that stalled for 2 s, 2,000 hosts refused none and counted no lost lease or session. The longest signature took 271 ms.

## What is left

- A host should have run the failover's code before it needs it, or compile less when it does.
- Every host applies every shard's term and report. Among 451 simulated hosts with 2,048 shards a table, that is 290 kB to each, since two relays pass it on.
- A witness adds its own grace to a silence. With five hosts, one verdict came only after 1.4 s, probably for that reason.
