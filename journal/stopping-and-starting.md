# A host gives its work up, and takes it back, a little at a time

## The problem

`SIGTERM` was a crash, so every stop cost a failover. The start was worse: a new process got all its replicas at once and its
primaries just after, while Java was still interpreting it. Clients learnt of each move only by sending a call astray, and of a
silent host only by their own timeouts.

## What was built

| Part | How | Instead of |
|---|---|---|
| Stopping | The host declares itself set aside, and ends when it is in no shard and leads nothing (`Retreat`) | A drain, which copies every replica twice for a stop of ten seconds |
| Pacing the stop | Its shards leave over 1.5 s, slowly at first (`Ramp`) | All at once, as for a sick host |
| Starting | A hundredth of its share, doubling every 1.5 s: replicas within 10 s, primaries within 20 s | Waiting until it is warm, which an idle Java process never gets |
| Routes | Three hosts push each new table, and open calls move at once (`RouteWatchers`) | A long poll, which the client would have to ping; or changes only, which need a common base among hosts |

The price of the ramp is up to 10 s more with two complete copies. A shard that loses another host meanwhile takes the returned one at once.

## Figures

`bench/run --quick --only sick-restart`: 15 hosts on one quiet 32-core machine, 2,000 activations a second, alternating runs. Both
builds have the handover, the ramp and pushed routes; those three were not timed apart.

| Shards leave | Worst 5 s over steady p99 | p99 in the second of the signal, ms | Longest call, ms |
|---|---|---|---|
| All at once | 0.84, 1.26, 1.58 | 27, 20, 17 | 80, 62, 78 |
| Over 1.5 s | 1.16, 1.31, 1.34 | 9, 13, 11 | 56, 60, 101 |

Steady was 6.5 to 7.9 ms, but 13.8 in the first run, whose machine was short of CPU. No call was refused. Pacing halves the worst second of
the stop; in the worst 5 s its gain is within the noise.

## A wrong guess

Pushed routes seemed enough. In the first simulated test, 6 of the 8 moved calls reached their new primary before the controller's news
did, and it passed them back to the silent host. So a call now names the position of its routes, and a host that is behind waits for that.

On 40 two-core machines, a start cost one call 676 ms. The new process had been given its first shard 30 ms after it was admitted, so it now
gets none for 1.5 s. That cause was read from the logs, and the figures above are from before the change.

## Sharing load by speed

With equal shares the slowest hosts set the pace. [An experiment](../experiments/shares-by-speed/README.md) gives fewer primaries to hosts whose work waits
while others' does not. On six hosts of one 32-core machine, with 2,000 cycles in flight and then three hosts at half speed, in alternating runs:

| | Cycles a second, all well (4 s) | Three slowed (5 s, after 10) |
|---|---|---|
| Equal shares | 57,000; 135,000; 114,000 | 71,000; 85,000; 78,000 |
| Shares by speed | 115,000; 105,000; 136,000 | 95,000; 89,000; 87,000 |

Every slowed run was faster with it, by 14% in the medians. But the well runs were too short for the compiler and vary too much to say what
share of the summed speeds that is.

**On 40 virtual machines that rule ran away.** It compared each host with the quickest quarter. During a preload all hosts lag, the slower ones more, and losing primaries did not cure that.
Within a minute most hosts were near a twentieth of a share, and the few others then carried twice their packets and were set aside as sick. The experiment now relieves a host only while half of the hosts
have time to spare, and gives its share back after 20 s. That rule has not run on such machines, so it is not in the product.

With the new rule, `sick-half-speed` on a quiet 32-core machine gave 86% and 138% of what the summed speeds allow: 87,700 and 115,400 cycles a second. Equal shares gave 79%, or 79,600.
Three more runs were cut off by a time limit. A figure over 100% shows that the hosts' threads were not the only limit while all were well.

## Mending before balance

Moves share one budget for each host, and classes took it in turn, so a bent rule waited behind every class that only wanted balance. Now
no class balances while another has had to put mending off. `RulesTest` demands that at most one budget's worth of other moves goes first.
