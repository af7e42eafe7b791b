# Resting to make room

## The problem

A loop spends any spare time on smaller turns. By a model's measurements of 6a788332, the same nine hosts took 1,950 µs for an activation at 4,000 a second, and 400 at 28,000.
On thirty machines of four cores, each host sent about 19,000 packets a second at every load, and its loop ran or waited for a core for 80% of the time. [The rests for cores](spaced-turns.md) hardly began there, as each wait was short.

That model tried a rest of up to 3 ms by the loop's busy share, in `profile-dense`'s lab. Its ranges are of undisturbed runs:

| | CPU, µs | Packets | Local median; p99, ms |
|---|---|---|---|
| As shipped | 979 to 1,161 | 17 | 9; 40 |
| Always 1 ms | 835 | 13 | 9; 31 |
| Always 2 ms | 789 to 793 | 11 | 14; 43 and 78 |
| By the busy share | 785 | 11 | 14; 37 and 209 |
| That, and the clients' thread rests | 645 to 781 | 10.5 | 15; 60 and 89 |
| That, and rarer signatures | 632 to 660 | 10 | 13; 29 |
| Rarer signatures alone | 1,183 | 19 | 7; 42 |
| Confirming on the pulse | 1,149 to 1,158 | 17 | 9; 45 |

But 128 callers who wait for each answer fell from 12,500 cycles a second to 7,500. Hosts with room, and such callers, should lose 5% at most.

## What to space

[One build](../experiments/resting-to-make-room/README.md) changed its way while it ran. Every lab here shared a busy machine and its disk, so a tenth of the CPU is noise. Counts are steady.
CPU is all hosts' for an activation, less the compilers. Five hosts had ten cores and 7,150 activations a second, and each row is 4 s.

| | CPU, µs | Packets: all; between hosts | Local median; p99, ms |
|---|---|---|---|
| No rests, twice | 805; 821 | 11.5; 6.2 | 8.5 and 9.5; 25 |
| Turns 1 ms apart | 772 | 10.1; 4.0 | 6.4; 14 |
| **2 ms,** and the clients' thread 1 | **527** | 7.4; 2.1 | 9.2; 20 |
| 3 ms, and that 1.5 | 495 | 6.4; 1.4 | 12.8; 19 |
| Only sends, 4 ms apart | 775 | 6.6; 1.4 | 10.8; 28 |
| Those, with syncs 2 ms apart and the clients' thread 1 | 623 | 7.1; 1.4 | 9.5; 14 |
| Turns 1 ms apart, and sends every 4 on a common clock | 573 | 6.2; 1.5 | 9.7; 16 |
| Turns 2, and sends 8 on that clock | 413 | 4.9; 0.7 | 18; 24 |

Thirty machines in two regions then took each way for 10 s, at 2,000 activations a second for each host and at 800. Packets are a host's in a second, and busy is the share of its loop's time.

| | 2,000: median; p99, ms | Packets | Busy | 800: median; p99 | Packets | Busy |
|---|---|---|---|---|---|---|
| As shipped | 23; 76 | 20,200 | 80% | 10.4; 30 | 19,100 | 72% |
| **Turns 2 ms apart** | 26; 73 | 13,100 | 72% | 12.7; 25 | 10,400 | 47% |
| 4 ms | 37; 99 | 11,000 | 64% | 25; 70 | 8,200 | 42% |
| 8 ms | 54; 111 | 8,200 | 52% | 41; 70 | 5,700 | 33% |
| Turns 1, sends 4 on a common clock | 32; 647 | 11,800 | 78% | 15.7; 60 | 9,300 | 55% |
| Turns 1, sends 8 | 34; 76 | 9,100 | 66% | 21; 30 | 7,000 | 41% |
| Turns 2, sends 8 on a common clock | 40; 86 | 8,700 | 64% | 24; 37 | 6,100 | 43% |

At 2,000, the rows of 4 ms and of sends every 4 came while hosts were still recovering from false verdicts.

A grant takes about 4.5 rests, and a write 10. So 2 ms is the most that a median of 30 allows, and it has most of the gain. Spacing sends apart from turns buys more packets for the same wait, but spares the loop less, and the loop is what fills first. It was not kept.

## When

Three hosts served 128 callers who wait for each answer. With no rests they made 13,000 to 15,300 cycles a second.

| Rule | Cycles a second |
|---|---|
| Always 0.3; 0.4; 0.7; 1 ms | 11,500; 11,500; 9,700; 7,300 |
| An eighth; a sixth; a quarter of the backups' time to answer | 11,100; 11,200; 10,000 |
| Whatever holds the loop to 60% busy | 10,300 |
| Only sends, 0.5 ms apart | 12,300 |

So **no rest is short enough for them**, and their loops are as busy as any. A host must tell them from players.

| Sign | Why not |
|---|---|
| Few peers, or cheap turns | It fits the benchmark, and not the same callers on ten hosts. Not built |
| The next call for an object follows its answer at once | It misses a caller who goes round many objects, and an import. Not built |
| Calls have fallen since the rests began | A rate that was noted during a stall would excuse any loss afterwards. Not built |
| **Try both, and compare** | It costs such callers the trials |

`Trials` does the last. Every 5 s by the wall clock, a loop rests for 160 ms and then goes as long without, and counts the calls of each way's last 120. All hosts do so together, since one host's rests would hardly slow a large cluster's callers.
A trial speaks for rests if calls come within 5% and the noise as fast with them, and the loop is strained without them: half busy, with backups that take 3 ms to answer. A loop that is not strained, or has under 1,250 calls a second, never tries.
Two such trials begin the rests, and two that clearly fail end them. They also pause within 0.4 s while a third fewer calls come than were tried. A rest is 2 ms, and up to 3 more while the loop is [full even so](gathering.md).

| Cycles a second, in turn | With the rule | Without |
|---|---|---|
| 128 callers | 7,500; 9,700; 10,900 | 9,400; 9,100; 9,800 |
| Those, with the hosts on three cores | 4,900; 4,000 | 4,200; 4,700 |
| 1,000 callers | 39,100; 34,200; 44,700 | 35,400; 34,000; 51,200 |

No loop of the first and last rows rested outside a trial, and the second's did so for cores either way. So the differences are the machine's. These ran with the first form of the rule, which began at 70% busy, and in which a loop tried only the opposite of its own way, for 120 ms.

That form had two faults. A model tester's eight callers, right after a heavy load, made 373 and 431 cycles a second against 0.5.0's 759; by reading, the rests had outlasted that load. Hence the pause, which has a unit test and was not rerun with those callers.
And where some hosts rested and some did not, their trials cancelled each other. Six hosts had 2,000 waiting callers of protected objects, whose writes take 100 ms:

| Thousands of cycles a second, in turn | With the rule | Without |
|---|---|---|
| Each tries the opposite | 11.5; 11.7; 11.4; 12.4 | 13.0; 12.4; 12.9 |
| All try the same way | 10.1; 10.1; 10.6; 11.8; 10.0 | 9.3; 12.5; 11.9 |

The first lost 8%. The second's mean is 6% lower, on a far noisier machine, and some loops still rested. **So for calls that take as long as a trial, the bound of 5% is not shown.** Players' load kept its rests under both.

## The clients' thread

It rests for two thirds of its loop's rest for room. Hosts also sent one bare acknowledgement for each activation, which the kernel does when a socket is read after two small packets.
So after a rest the thread now **writes before it reads**, and the answers carry those. Five hosts at 8,000 a second, on nine cores:

| | CPU, µs | Packets | Of them, bare to game servers | Local median; p99, ms |
|---|---|---|---|---|
| No rests for room, twice | 673; 658 | 9.0; 8.7 | 0.6; 0.5 | 8.3 and 9.0; 27 |
| The rule, but it reads first | 493 | 5.8 | 0.7 | 10.6; 21 |
| **The rule,** twice | 527; 449 | 5.3; 5.8 | 0.2; 0.3 | 10.3 and 9.2; 19 |

Resting it whenever its loop rests for cores, with no trial, was tried too. That took 8.3 packets to 6.7 on crowded cores, but waiting callers were slower in five noisy pairs of six, by about a sixth.

## Slow answers earn less

[A third of the backups' time to answer](longer-rests.md) was meant for crowded hosts with little load. A dense host on a robbed machine could also reach 12 ms by it, which would explain much of the full run's 39 ms inside the host.
It now earns no longer rest than gathers 32 changes: still 12 ms at 133 activations a second, and 2.5 at 800. This is an inference from the table above. No robbed machines were raced with and without it.

## On thirty machines

Release 0.5.0 and ca546b9f took turns on one cluster in cells. The latter also wrote half as much, so the CPU is not this change's alone.

| At 67,000 a second | Local median; p99, ms | Write's median | Packets for an activation | The loop runs; waits for a core |
|---|---|---|---|---|
| 0.5.0 | 20; 72 to 102 | 35 | 9.2 | 53%; 28% |
| With the rule | 20; 58 to 90 | 38 | 6.8 | 44%; 11 to 15% |

The mark was then 70% busy. A quarter of the loops stayed just under it once their neighbours rested, and sent over twice the packets. Some others gave up their rests now and then, presumably for noisy trials.
So the mark is now half, and marginal trials count less than clear ones. **Neither that nor the trials' later form was raced there.**

## What stands in the way

- **The goals for `profile-dense`'s lab,** 550 µs and 8 packets, were not timed on a machine with room. Its ten hosts on ten cores took 478 µs and 6.1 packets at the full rate, with a median of 19 ms. But cores so full gather work under the old rule too.
- **The loop's own work.** With two regions it is about 360 µs an activation, and no method of Tenure's has over 2.5% of a profile, but for reading the clock, which is [blamed for its neighbours](resting-a-loop.md#flat-out).
  On real hosts that were full, at about 2,300 a second, sockets' system calls were about 3% of the loop. So more gathering cannot raise that limit.
- **Game servers' packets** are over half of those that are left in the labs: 2 to 3 calls and one of answers for an activation. A host cannot make calls share a packet.
- **The voters' round** takes 7.4 ms of a grant's 13 in the host. A cluster of under 32 hosts has one relay, whose machine has about half as many packets again. Asking it every 4 ms has a switch, and was not raced there.
- **A host with room may still rest:** one that is half busy, on a disk that takes 3 ms. Its grants then take up to about 5 ms longer. And if players give way to waiting callers who make as many calls, those are slowed for up to 10 s.

## Wrong guesses

- **The long waits on many machines were rests.** Where nothing is stolen, those loops did not rest at all. Rests gain room and the tail there, and not the median.
- **A common clock for sends would shorten the waits.** It did in the lab at 8 ms, 18 against 23. Behind the tunnel it did not.
- **A busy loop is one that needs room.** Small turns make it 72% busy at 800 a second. The time that its backups take says more.
