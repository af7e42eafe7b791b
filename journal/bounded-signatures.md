# Signatures in a large cluster on noisy machines

**Problem.** In a run of 450 hosts on 225 rented machines the median grant took 77 ms, where a release, which needs no signature, took 49. An earlier run of 3,003 hosts [lost its leases](bugs/hosts/large-clusters-lose-leases.md).
Two models of 76f23d58 traced both to signatures. They are now `bench/model RentedMachines` and `LargeCluster`. All figures here are a model's, of one seed each, unless they say otherwise.

- **Grace.** The leader gives all hosts six times its own lag, and each relay rested an eighth of that. So one lag of 200 ms added about 65 ms to every grant and write for 5 s.
- **No bound.** A host began a round each millisecond, answered or not. With late relays every round went to all five voters, which made the relays later.

## What the first models measured

| 144 hosts, 30 activations a second on each, a leader that lags 0.1 s each second; two seeds, ms | Median grant | p99 of the median 5 s |
|---|---|---|
| 76f23d58 | 35; 42 | 81; 114 |
| Grace lengthens no rest | 20; 24 | 71; 99 |
| The leader keeps its own grace | 21; 27 | 73; 105 |
| No signature at all, which is unsafe | 19; 23 | 74; 99 |
| No rest, only silence judged, and both relays and all voters asked at once: 30% more packets | 20; 25 | 77; 103 |
| That with quiet voters and relays, one seed | 19 | 78 |

So the rest was nearly all that signatures cost. The switches are in [experiments/noisy-machines](../experiments/noisy-machines/README.md).

## The first fix

From 48 hosts on: two open rounds at each host and relay, one paced poll for all rounds that miss their relays, the leader asked last, and a third relay. At any size: no grace in a rest or in the wait for a relay, and no relay with a verdict.

| | Before | After |
|---|---|---|
| The table above: median grant | 35; 41 | 22; 28 |
| Its p99 | 83; 116 | 81; 102 |
| Packets for an activation | 32; 32 | 36; 35 |
| 451 hosts, 150 µs a packet, the leader stalls 2 s: leases lost | 451 | None |
| Their signatures: median, ms; refused | 1,556; 9,395 | 10; none |
| Messages to the leader each second, at 20 activations a host | 7,991 | 1,664, with [the lazy pushes](quiet-controller.md) |

If a host finds all its relays late it keeps asking them. The cause is then the voters, and the fallback poll rests 0.5 ms for each host of the cluster.

## Two open rounds were too few

The guess was that a bound is felt only in overload. It was wrong: a third seed, of 72 hosts, got worse. A round takes 10 to 20 ms there, so a call often waited for one to end before its own began, at its host and again at the relay.
And with the leader asked last, three of the other four voters must answer. Once a rack is silent that may be all of them.

A relay's rack goes silent in the fourth second. The last column is the stall among 451 hosts, whose voters are saturated.

| | Median grant in the first 3 s | In the last 3 s | p99 of the median 5 s | Leases lost; median signature |
|---|---|---|---|---|
| Before any of it | 26 | 45 | 143 | 451; 1,556 |
| Two rounds | 32 | 54 | 202 | None; 10 |
| The same, with the new judge, as in all rows below | 28 | 53 | 182 | |
| Four | 27 | 49 | 184 | |
| Eight | 26 | 39 | 144 | |
| No bound | 26 | 42 | 144 | |
| Two, and a fourth voter is always asked | 25 | 49 | 149 | |
| Eight, and a fourth voter | 21 | 37 | 123 | |
| Eight; while polls take over 2 ms, a fourth voter and up to twice the rest | 23 | 39 | 155 | **451**; 129 |
| **The same with six, but two after a round of over 30 ms** | 26 | 42 | 158 | None; 32 |
| The same with four, but two after a round of over 15 ms | 28 | 48 | 192 | None; 24 |
| The same with two | 27 | 48 | 175 | None; 12 |

Eight rounds are a bound, but not a useful one. The voters' queue then outlasts the longest patience of 100 ms, so every call goes to all three relays, and each of those keeps eight open.

So the bound now follows the queue: six, and two after a slow round. The fourth voter is asked only while polls are slow, and the longer rest pays for its packets, so a quiet cluster sends what it did.
The medians are means of three seconds' medians, on one seed, and differences of 3 ms are noise. On this seed the choice is no quicker than before any of it, and its p99 is a tenth worse; on the first two even two rounds were far better.
Saturated voters make a signature wait 32 ms, where two rounds gave 10.

Among 2,000 hosts at 90 µs a packet, 76f23d58 lost 1,410 leases with no fault. This lost none in the 6 s from a stall of 2 s, and refused nothing. But a session's renewal took up to 5.5 s of the 7.5 that it has.

## What is left

- A host that takes over 3.75 s to store a configuration still stops granting until it has. A lease for the old version could carry no new standing, so it would only put that off, and hold up the next change.
- Voters are not replaced for a poor score: quiet voters gained 1 ms above. Only a new vote goes by it.
- The leader still gives all hosts its own grace, which delays marking a host down by up to 4 s.
