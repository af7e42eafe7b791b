# The whole target on 200 hosts, again

## The question

[The last run](dense-target.md) served 298,000 of 400,000 activations a second, and no repair or retirement ended under load. Since then the signals of load, the pace of background work, the turns and the store have changed.
[Thirty hosts](dense-cluster-race.md) cannot show fourteen regions' travellers, a retirement of 6.5 million objects, or the worst machine of two hundred.

Do the same 200 hosts of four cores now serve the whole load? Does each change end under load, before the next begins? What gives way first?

## The answer

**They served 349,000 of the 400,000, and held only 160,000 promptly.** At that rate the local p99 met its goal for the first time, and all three retirements ended under load, though late. A robbed host and a repair still cost refusals.
No answer was wrong, every promise held in 330,000 sampled calls, and all 90 million objects were read back with three clusters off.

It is one run of `7eb2a081`, with the last run's plan and no machine left out. It took 523 core-hours.
**These machines had under 0.5% of their time stolen, and the last run's had 3 to 6%, so the two runs do not compare exactly.** Only [the race on thirty](dense-cluster-race.md) had both releases on the same machines, and there the gain was in cost and not in waits.
The build lacked four later changes: [the handover's window](bugs/overload/handover-window-closes.md), quicker demotions, the judge's tighter probes, and trials of rests in step.

    play ramp --rate 160000 --warmup 40 --seconds 105 --at={20:rate=250000,45:rate=320000,70:rate=400000}
    play full --rate 250000 --held-in ramp --warmup 25 --seconds 900 --at={20:sicken=1%,45:starve=use/h7,70:heal=use/h7,85:add=can,125:retire=deu,125:off=deu}
      --at={335:freeze,341:retire,370:heal,370:off}=kor --at={540:cut,541:retire,577:heal,577:off}=zaf
      --at=735:kill=use/r2,usc/r2,usw/r2 --at={835:rate=1000000,865:rate=1x}

| Offered a second | Served | Refused | Local median; p99, ms | Write: median; p99 | The last run: served; refused |
|---|---|---|---|---|---|
| 160,000 | 160,000 | 0.005% | 32; 143 | 78; 328 | 158,000; 1.8% |
| 250,000 | 249,000 | 0.13% | 46; 836 | 119; 459 | 230,000 of 240,000; 3.0% |
| 320,000 | 304,000 | 3.7% | 80; refused | 188; 786 | 279,000; 12% |
| 400,000 | 349,000 | 12% | 135; refused | 229; 852 | 298,000; 24% |

The script chose 160,000 for the events, as too few generators had held 250,000. That is 46% of what the hosts carry, and not the 70% at which the goals are set.

## Where the time goes

Times are in seconds. Shares are percent of the cores of the servers that took part, up to the 90%. The limits are counted [as before](where-the-time-goes.md#how-the-limits-were-counted).

| | Took | Before | Limit | Half; 90%; last | Computing | Sending | Disk | Idle | A shard loop runs; waits for a core | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|
| Start | 17 | 20 | 9 | 16.2; 16.6; 16.9 | 23 | 5 | 0 | 72 | 1; 1 | No tail |
| Import | 228 | 296 | 82 | 166; 224; 228 | 17 | 22 | 9 | 53 | 56; 9 | More work: a tenth more objects, into the smallest clusters |
| A change reaches every host | 1.1 | 1.2 | 0.3 | 0.9; 1.0; 1.1 | 15 | 39 | 5 | 40 | 56; 15 | Distance. Deciding took all but 0.22 s |
| A live retirement | 163 | 459 | 34 | 149; 153; 161 | 18 | 43 | 7 | 33 | 63; 20 | No tail: all were paced alike |
| A frozen cluster's | 192 | 384 | 61 | 189; 192; 192 | 19 | 40 | 6 | 35 | 68; 16 | The same |
| One that was cut off | 134 | 334 | 70 | 129; 133; 133 | 18 | 39 | 7 | 36 | 58; 17 | The same |
| Repair of three racks | 193 | 192 | 16 | 106; 154; 160 | 19 | 43 | 5 | 32 | 66; 20 | The cluster with the fullest survivors. The others took 52 and 151 |
| Read-back | 189 | 164 | 63 | 102; 188; 189 | 11 | 27 | 7 | 55 | 57; 13 | The largest clusters' generators, on machines as fast |
| 160,000 offered a second | All served | | | | 16 | 37 | 6 | 41 | 56; 15 | One voter shed 95% of what was shed |
| 400,000 | 349,000 | 298,000 | 520,000 | | 21 | 41 | 5 | 33 | 70; 20 | The loop, in every cluster with 1,800 or more for each host |

The earlier retirements ended only once their load had. This repair met the launch after 100 s and the end of the load after 165, and its hosts' copying was followed only for 160.
Of the 41 points of sending at 400,000, our own system calls had 5, interrupts 6, and the machines' tunnel 30.

| A pair is the median and p99, in ms | Local activation | All activations | Write | Inside the host: local; write | The voters' round | A sync |
|---|---|---|---|---|---|---|
| 160,000, once warm | 29; 129 | 33; 336 | 70; 311 | 18; 98 and 57; 408 | 9; 39 | 0.6; 6 |
| 400,000 | 135; refused | 180; refused | 229; 852 | 75; 461 and 201; 933 | 12; 49 | 0.7; 14 |

The floor is about 2 ms. Of the slow writes at 160,000, half waited longest for a follower and half for a standby. Over nine in ten slow activations waited for another cluster.

| For an activation, with the saves of held objects | 160,000 | Before | 400,000 | Before |
|---|---|---|---|---|
| A machine's CPU, tunnel and all, ms | 2.8 | 2.9 | 1.5 | 1.7 |
| Packets between machines | 15 | 17 | 8 | 10 |
| KB written | 66 | 103 | 51 | 62 |

## The events, at 160,000 a second

| | Goal | Measured | Before |
|---|---|---|---|
| Two sick hosts: local median; p99; refused | 30; 150 ms; 0.01% | 31; 121; 0.002% | 54; 5,767; 0.18% |
| A host loses seven eighths of its time: its verdict | | 0.2 s | |
| Refused in its cluster | None after 2 s | **1%, for about 45 s** | 10%, for minutes |
| Worst 5 s in an add; a live retirement; a frozen one; a cut one | 1.5 times steady | **10**; **4.2**; **16**; **2.8**, of a steady 123 ms | 2.4; not known; 2.3, of 4.5 s |
| Safe to switch off: live; frozen; cut | 90 s | **163**; **192**; **134** | 459; 384; 334 |
| Views mixed with no second owner | 23 s | 32.8 | 32.6 |
| Three racks are killed: the longest write; activation | 1 s | **2.8**; **13.6** | 5.8 |
| Refused in those three clusters during the repair | | 2.1%, 0.02% and 0.9% | 4 to 10% |
| Every replica is rebuilt | 32 s | **52, 151 and 193**. No shard had one copy | 157 to 192 |
| A launch of 1,000,000: served a second | | 386,000, with 60% refused | 281,000 |
| In the 35 s after it, refused | | 0.17% | |
| Hosts set aside | | 15 times in 900 s | 253 in 435 |
| Holds lost, in clusters that stayed | None | None | None |

The add's worst seconds were the robbed host's last. Its directory had not settled when the first retirement began 40 s later, and did so 31 s after that one. The retirements did not overlap, and their players went to their heirs.

## What stands in the way

**The one shard loop, at about 1,800 activations a second for each host.** Clusters with 1,000 to 1,250 for each host served 400,000's share at a p99 of 120 to 320 ms. Three served their 2,200 with waits of seconds. Most others served 1,800 to 1,900 and refused up to a fifth, and one of six hosts refused half. They had loops that ran for 69 to 79% of the time and waited for a core for 18 to 24 more.
That is about 390 µs of the loop for an activation, spread thinly over the store, the network and the records. The fullest clusters need 2,250 to 2,470, so the loop must do a quarter less work to serve them, and half to do so promptly.
A second loop [lost on these machines](dense-cluster-race.md#before-any-work-on-speed-one-loop-or-two), since each hand-off between threads waits for a core. Larger hosts, or about 400 of these, are not tried.

**One host fills long before its cluster does.** At 160,000, five hosts shed from 58 to 100% of what was shed in each phase before the launch. Many were voters, whose control thread takes 0.1 to 0.25 of a core and leaves their loop waiting for a third of the time.
So the p99 of every event is that of one or two hosts, and of how soon they are demoted. This build demoted one host at a time and then rested.

**A robbed host's cell pays for it.** It left the writes in 0.2 s, and only a ninth of what was shed was for a slow follower. But three other hosts of its cluster, two of them voters, then shed up to 26,000 calls a second each, and were demoted 8 to 47 s later.
That is 29 times a host's own rate of activations, since a refused claim is sent again. That they were full of its primaries and its copies is inferred.

**Background work gets what the loop has left, and that is little.** An heir's host took 1,700 to 3,000 records a second, and 1,800 in the live retirement, whose goal needs 3,200. In the repair a host gained 7 to 20 MiB a second, with the survivors' loops 86% taken.
The directory is still shipped more than once: 44, 24 and 39 million entries in the three retirements.

**A frozen cluster is felt by its neighbours.** While `kor` was frozen, the p99 of `swe` was 9.7 s, and its fullest loops ran for 75% of the time on a load that had taken 45. That is not traced.

**The tunnel takes 30% of every machine at any rate,** at 12,000 to 14,000 packets a second for each host. A real network would not, and would not make threads wait beside idle cores. So these figures understate what real hosts of four cores carry, by an amount that is not known.
