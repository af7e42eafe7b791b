# One score for each host, and a budget of verdicts

**Problem.** In seven minutes on 225 rented machines, the judge set 279 of 450 hosts aside, in 768 verdicts. Hundreds of shards were copied each second, and the leader changed a dozen times.
The verdicts were right: 46% of the machine's time was being stolen at the median one. But they only cut the time spent serving above 40% from 6.0 to 3.4%, where a p99 needs 0.3. In a model of 76f23d58 they took 1 to 7% off the p99, and in the run a regression has them add 10%.

The [restraint](verdicts-under-strain.md) could delay a verdict by 1.5 or 5 s, but bounded nothing. And a host whose thread alone was full kept all its primaries.

## The rules as they stand

A host's score is the time for which it has lately been slow, halved every 30 s. [A later entry](verdicts-near-capacity.md) has the rules for busy loops, and bounds the steps of a demotion.

| A host that | Is set aside |
|---|---|
| Is silent for half a second, or whose rack is mostly silent or slow | At once, or after about a second where stalls are usual |
| Is slow, or stands still for a moment | At once while the budget lasts. Otherwise once its score is 1.5 s, which doubles with each verdict beyond the budget |
| Is slow while a third of the hosts are overloaded | Not before its score is 5 s |

The budget holds three verdicts, and regains one a minute. Among 400 hosts or more each costs one. In a smaller cluster it costs less in proportion, or half of one if the host was well again within half a second.
After a repair of over 2 s, slowness must earn its verdict for twenty times as long, up to five minutes. A host that is demoted by half or more does not relay either, and gets no new vote.

## The race of budgets

Two designs proposed a hard budget. [This model](../experiments/verdict-budgets/README.md) plays the run's stolen time against the rules alone, on five seeds. Five hosts fall sick for good after 200 s.

| Rule | Verdicts | Hosts that serve while slow, % | The first sick host leaves after, s | The last |
|---|---|---|---|---|
| No verdicts | 0 | 6.2 | Never | Never |
| After 1.5 s of slowness, much as before | 692 | 0.75 | 2 | 2 |
| Three saved, and one a minute | 9 | 6.0 | 100 | Not in 220 |
| 4.5 saved, and one in 10 s | 46 | 5.3 | 45 | 85 |
| **Three and one a minute; beyond that, each doubles the score that the next needs** | 15 | 5.9 | 68 | Not in 220 |

No budget does anything against noise, so the smallest should win. The larger one finds sick hosts sooner, but gives three times the goal of 15. Doubling was chosen since a hard budget fails small clusters:
with three verdicts spent, the fourth sick host of six would stay for a minute, where it must go in 10 s.

**The price.** On noisy machines a sick host is one of dozens that are as slow, and may stay a backup for minutes. It loses its primaries within seconds, and grants are lodged around it. Writes wait for it.
One that takes twice as long as makes a peer quiet needs only 1.5 s of score, whatever the debt. So does a slow rack in overload, beyond the 5 s that all need then; otherwise that goes at once.

## Small clusters

Twenty hosts whose speed wanders need 24 verdicts a minute, and are better off for them. A slow host meets 15% of their calls, and 0.7% among 450, while a verdict costs each host the same. So the price is the number of hosts over 400.
That alone would make needless verdicts free in a small cluster. So one given at the first finding costs a half, and the rest is paid back once the host is still failing its probes half a second later.

| Twenty wandering hosts, one seed | Before | After |
|---|---|---|
| Calls over 10 ms, % | 1.70 | 0.88 |
| p99 of the median 5 s, ms | 26.8 | 21.5 |
| Verdicts | 14 | 15 |
| Shards short, % | 0.18 | 0.28 |

**Busy spells are bounded, not cured.** A host that is 40 ms late for half a second cannot be told from one that is 20 ms late for good, and that must be left in 350 ms. Of 24 such spells in 36 s at most six now earn a verdict.
Waiting out every spell would lengthen writes in every small cluster, so the known issue stays.

## What failed on the way

| Guess | What happened |
|---|---|
| A needless verdict can cost one in any cluster | After four brief sicknesses among eight hosts, a fifth waited 1.5 s, where it had not |
| Three very late answers in a row, from any witnesses, can stand for the leader's second opinion | A slow disk was left after 460 ms, not 350. The pool now weighs them as a witness does, so two gross ones are enough |
| In a row means within 250 ms | At two calls a second a sick host was never found. Witnesses now say how far apart their answers come. It then took 23 s, against 2 with the second opinion; at five calls a second it is under 10 |
| Each host can tell just the leader that it is overloaded | A new leader knew of no overload, and set its predecessor aside. Hosts now repeat it at an election |
| A long repair can simply empty the budget | A minute later the next hasty verdict left shards short for 20 s again. It is now remembered for twenty times its length |
| The share of ticks in which a thread is full can stand still while it has no work | An idle host went on saying that it was full, and never got its primaries back |

## Demotion

The score is the time for which a host has been slow, stalling or full, and halves in 30 s. Each 1.5 s takes a quarter of its primaries. So it is an integrator: a full host loses primaries until it keeps up, and regains them slowly.
An earlier rule that halved shares on lag ran away. This one moves one host a second, a quarter of the hosts at most, and none down while a third are overloaded.

A demoted leader no longer hands over its office; only a verdict does that. While the budget is overdrawn, voters give a quiet leader 400 ms in place of 50, unless a host of its rack is silent too.
The debt and the demotions are in the log, or each election would refill the budget.

| 144 noisy hosts, 15 s, one seed | Median grant, ms | p99 of the median 5 s | Verdicts | Demotions | Shards short, % |
|---|---|---|---|---|---|
| With [bounded signatures](bounded-signatures.md) | 22 | 81 | 5 | 0 | 0.29 |
| And with this and [the quiet controller](quiet-controller.md) | 22 | 73 | 4 | 8 | 0.00 |

That model is too short to spend the budget, and gives a third of the real run's verdicts.

## On real hosts

No quiet run was made. `bench/run --quick --only stolen-time` ran once for each side on five cores of a busy machine. That gives ten hosts on two cores, so it shows nothing of relays or of the budget.

| Ms | Before bounded signatures | With them, the quiet controller and this |
|---|---|---|
| Median activation; write | 38; 86 | 31; 68 |
| p99 in calm; with stolen time; of its worst 5 s | 54; 129; 979 | 75; 122; 823 |
| A silent rack of two: p99 of the worst 5 s; longest write | 3,588; 4,260 | **6,062; 8,454** |
| Verdicts; copies | 1; 720 | 1; 0 |

Nothing was refused. The silent rack took longer, and the logs were not kept, so the cause is unknown. It may be noise, but two rules could do it.
Hosts now say unasked that they are overloaded, so a crowded cluster counts as strained more often. And a host that is leaving gradually is not tried with its rack: if it falls silent, it is waited for until it is down or stuck.
[A later trace](silent-rack.md) found neither to be the cause, and mended the second.

## Not built

Witnesses still keep their own timings, as do the callers of relays and voters. The table of paths reaches the leader with beats, up to 2 s apart, which is too late for a verdict in 350 ms. And a hedge needs the times of its own kind of call.
So this replaced four classes by five, and the core grew.
