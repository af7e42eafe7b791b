# Signals that took something else for load

**Problem.** [At full size](where-the-time-goes.md) hardly any machine was full. Yet one starved follower had a cluster refuse a tenth of its logins, and no repair ended under load.
Four signals mistook something else for load, and each fed the next: a slow follower had calls refused, those refusals slowed the repair, and the repair was all that could end it.

| Signal | What it also took for load | It is now |
|---|---|---|
| A follower's wait, in `Arrears` | One stall, many times over | The time that the last as much work took |
| Strain, which halves repair's share | Stalls, waits for other hosts, and refusals for them | A standing queue at this thread or disk |
| "Overloaded", which bars demotions | A loop that is over 80% busy. One went from 52 to 83% with a fifth more load, while its waits halved | Refusing calls for its own queue |
| A handover's overdue share | Nothing: it began at 0.25% regardless | [Gone](handover-race.md) |

All figures of real hosts are from one machine that ran much else, with eight cores for the lab, the quick compiler only, and uneven keys. Six hosts in six racks stand for a cell. No answer was wrong. Nothing here ran at full size.
Those marked *prototypes* are a model's measurements of 6a788332, with several rough patches at once. The others are of each change as it was made, on top of those before it, with no start-up cache.

## A slow follower

Six hosts serve 4,500 activations a second, with the judge's budget spent and copies throttled. One is robbed of 60% of its time until it is set aside, and then of 87%.

| *Prototypes*, three runs each | 6a788332 | With four patches |
|---|---|---|
| Calls shed for 100 activations | 31; 59; 13 | 0; 0; 0 |
| The writes' p99 in calm, ms | 156; 119; 96 | 172; 188; 57 |
| At 60% | 303; 401; 311 | 131; 76; 67 |
| At 87% | 2,687; 2,753; 590 | 96; 59; 45 |

With three hosts robbed of 10, 20 and 30%, nothing was shed either way. The writes' p99 was 2.2 times calm, and 1.6 patched.
We had guessed that waiting calls get other shards' calls shed. They did not: at most 1,800 changes were uncommitted, where 11,000 shed.

Leaving at once does it by itself. In one run each, 52 calls were shed for 100 activations before and none after, and the writes' p99 at 87% was 1,114 ms and 31.

**Its price is short shards,** which is why [leaving was gradual](verdicts-under-strain.md). `StrainedClusterTest` troubles one of twelve hosts every 3 s for up to 2.5, while copies take 20 s. It allows 5% of shards short, four demotions, and none short at its end.

| Eight seeds | Shards short, mean % | Verdicts | Seeds that end with some short |
|---|---|---|---|
| Leave at once, after 1.5 s of score | 3.0 to 12.8 | 7 to 14 | 7 |
| The score must be as long as the last repair, up to 5 s | 0.8 to 3.6 | 4 to 6 | 2 |
| **The present spell must, or the score be twice that** | 0.9 to 2.3 | 4 to 6 | 1 |

It is the rule of renting or buying: a verdict costs a repair, so a spell is waited out for as long as that takes. The second row gave verdicts for two short spells that came close together.
Counting a repair that is still under way kept a lasting sickness waiting while repair was paused, and failed two tests. A host that takes twice as long as makes a peer quiet does not wait for any of this.
The first demotion waits for the same score, or each spell that was waited out would move primaries instead.

A cluster of mixed releases was tried once, with a leader and the slow host on 0.5.0. That leader's gradual verdict had left the host 148 replicas, and its successor placed them all elsewhere at once. No answer was wrong.
But the writes' p99 stayed at 557 ms, against 45 in calm. An earlier repair was still under way at the throttled rate, so presumably the host stayed where it was a second copy. **That rule still has writes wait for a slow host**, until those shards are mended.

## Strain

Five hosts at 4,800 activations a second lose one, while two are robbed of 25 and 15%. A quarter to a third of the cores idle. Half of the windows were strained, nearly all by refusals for a peer, and the share fell to 3%.

| *Prototypes* | 6a788332 | Only own refusals are strain | Those, or a standing queue |
|---|---|---|---|
| The repair, s | 23.7; 8.3; 30.0 | 9.0; 8.4 | 8.3; 11.0; 18.4 |
| With no load, just before | 3.4; 1.1; 2.9 | 3.4; 1.9 | 2.7; 3.4; 2.4 |
| Times as long for each replica | 4.6; 5.2; 7.0 | 1.8; 2.9 | 2.1; 2.1; 5.1 |
| Shed for 100 activations | 1.6; 0; 0.8 | 1.9; 0 | 0; 0; 0 |

The middle column lost in the scheduler's model, where it had 14% of claims refused at nine tenths of the greatest load.
The last still took one long turn for a queue that had stood, so a turn now counts for 25 ms at most. And it would have let copies flood a host's own disk, so a wait there is strain too.

| The change by itself, one run each | Before | After |
|---|---|---|
| The repair, s; with no load | 23.1; 1.2 | 9.4; 2.5 |
| Times as long for each replica | 12.5 | 2.5 |
| Shed for 100 activations | 0.5 | 3.3 |
| Their p99 meanwhile, ms | 152 | 318 |

A MB is charged 10 to 16 ms over both ends with the quick compiler. So a quarter of the thread copies about 20 MB a second, and three racks of the target would take 35 to 60 s, by arithmetic. Taking pages off the shard loop was not built.

## A follower's wait

| *Prototypes*: calls that would have been refused, and were admitted | Foretold, ms | Took |
|---|---|---|
| The follower is robbed of 60% | 670 | 61; 1 of 136 was late |
| Of 87% | 477 | 245; 39% were late |
| All cores are full | 2,518 | 391 |

So some refusal must stay.

| Rule | Outcome |
|---|---|
| The queue at the last answer's pace | Counts a stall once for each 64 KiB that came during it |
| The wait that the oldest change has had | Built. It sees a burst of large states only at the next answer, and failed three tests |
| The pace of the last second | Not built. A disk that has just turned slow looks quick for all of it |
| **The time that the last as much work took** | A stall counts once, and a burst is seen as it comes |

## Compaction

Eight hosts in four racks lose one, and two have quotas. One of those moved 73 MB a second, and the others 2 to 6. Copying took about 3% of its thread, and compaction a quarter.

| *Prototypes*, at 6,300 a second, one run each | Shed a second: for a queue; for a replica | Local p99, ms |
|---|---|---|
| 6a788332 | 731; 234 | 627 |
| No quotas | 28; 11 | 179 |

At 8,000 a second it shed 9.6, 0.8 and 31 calls for 100 activations, and with all five patches 1.7, 0 and 1.3. Without the one that lets that host be demoted, a run at 6,300 shed 69.

In the simulator, one store has 64 MiB of records and a bound. These are the bytes written for each of the clients', on average and in the worst 1% of turns.

| Room above the bound's margin, MiB | 110 | 120 | 137 | 160 | 200 |
|---|---|---|---|---|---|
| Before | 14; 66 | 13; 67 | 5.9; 62 | 3.7; 5 | 2.5; 5 |
| A pace that fits the room | 14; 66 | 12; 65 | 4.9; 7 | 3.7; 5 | 2.5; 5 |
| And garbage has two thirds | 15; 66 | 6.8; 64 | 3.4; 34 | 2.6; 6 | 1.8; 5 |
| Three quarters | 14; 67 | 6.1; 61 | 3.1; 60 | 2.3; 7 | 1.7; 5 |
| Two thirds, and a hurry counts on half of the margin | 14; 66 | 6.7; 12 | 3.4; 11 | 2.6; 6 | 1.8; 5 |

The last row was kept, with two limits that tests then showed to be needed. A disk that is already inside its margin hurries at once, or a member that waits for room passes its bound.
And garbage gets the larger part only under a bound, and only up to half of the records, or a small disk is full sooner and a log passes three times its records.
In the first column the records and the held room leave nothing, and only moving replicas away helps.

| On real hosts at 5,500 a second, one run each | 6a788332 | With the changes above | And this |
|---|---|---|---|
| The host with a quota writes, MB a second | 129 | 146 | 75 |
| The busiest of the others | 120 | 87 | 89 |
| Local p99, ms | 101 | 102 | 106 |

Nothing was shed in those. At 8,000 a second, with the machine at its busiest, five of the six loops were running or waiting for a core for three quarters of the time or more. About 20 calls were shed for 100 activations, with this change and without.

With all the changes, `audit/run repair` passed in its one run: 8,003 grants a second with none refused, where 0.5.0 refused 75,000 to 99,000. The rack was whole after 28 s, and the least free disk was 116% of the bound. The local p99 of the whole run was 987 ms.

## All together

With every change but the counting of refused saves, one run each: the lost rack at 8,000 a second shed nothing, with a local p99 of 167 ms. The repair beside robbed hosts took 6.6 s, or 1.7 times as long for each replica as with no load, and shed 0.1 calls for 100 activations. The retirement had nine tenths after 9 s, with a p99 of 47 ms in its worst second.

## Saves in a lasting overload

In the scheduler's model [saves wait 540 ms](no-claim-quota.md), where 0.4.1's quota kept them under 150. A quota of calls has to climb after each stall. So [this try](../experiments/even-claims/README.md) held claims to the share of the thread's *time* that they had lately had, which a slow spell does not change.

| It remembers, s | Grants in each second, thousands | Longest save once settled, ms | A launch that fits is served in full after, s |
|---|---|---|---|
| No rule | 1.3 to 23 | 537 | 1 |
| 4 | 2.4 to 11.3 | 116 | 3 |
| 16 | 6.0 to 11.9 | 133 | 10 |
| 60 | 3.8 to 11.9 | 150 | Over 12 |

These are the first seven seconds after three of overload, whose first had a save of 206 ms in every row. None meets the test, and each fails two or three others.
The conflict is real. To keep writes from piling up, a host must refuse claims while its thread is idle, and nothing then tells claims whose writes come in a second from a launch's, whose writes come in minutes.
Logins are what matters most, and real hosts did not swing. So the test is still expected to fail.
