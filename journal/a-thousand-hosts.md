# One leader for a thousand hosts

## The problem

In a real cluster of 420 the leader lost its office and its successor marked 59 healthy hosts down. With 160 hosts
on two cores, shards took 11 s to be available after a rack's loss. No real cluster had had more than 505 hosts.

We expected one long step on the leader. Profiles of 240 real hosts on four cores showed none. They showed this:

| Found | Figure | Change |
|---|---|---|
| The leader's steady work is beats and leases, 3.3 exchanges a second for each host | 11.5% of a core; 29% at 1,000 | Hosts rest between beats |
| Among many hosts on a core, the leader gets the same share as any, and needs far more | 2% of a core, and hosts kept losing their leases | The same; a lease is asked for again later under strain |
| Hosts with no cluster or no leader each dial up to 7.5 others a second | 240 hosts took 146 s to start, and 95 s without that | Blank hosts ask only their seeds; a search has about 50 draws a round in all |
| A new leader gave every host 1.3 s, while it was still dialling them | 167 of 240 marked down, in a draft with rests | The wait restarts while hosts are still arriving |
| Each false verdict makes every host apply more of the map, and so causes more | In that draft, hosts went down and up for as long as we watched | A leader that was wrong in three racks waits longer |
| Each host's report of a failover was a Raft entry | Voters at 12% of a core. Past 512 entries between pushes, every host would fetch an image (reasoned, not seen) | Rounds are paced |
| Each lost host's wait for a substitute ended in a pass over the whole map | 9% of the leader's thread, with 32 lost | One pass for all |

## Fewer beats

| Option | Verdict |
|---|---|
| Answer only some beats | Saves the sends, a third of the cost, and none of the wakes |
| Beat less often, and wait longer | A silent rack would be found 1.6 s later |
| Hosts watch a neighbour, or beat through a deputy | A rack's loss takes watchers too, and a stalled one accuses the healthy |
| Beat every 2 s, each in its own turn, and wake the rack of a host that is overdue | Built. Of 20 hosts, one is due every 100 ms, so the rack is found about as soon as before |

The leader grants the rest in its answer, so hosts of 0.1.0, on either side, go on at the old pace.

Three first tries failed. Hosts rested a fixed time, but an election brings them all together, and they stayed so: a
silent rack took 2.8 s. A host that had just beaten ignored being woken, and was marked down; only real
hosts showed that, since the leader's own beat had to run late. And a restarted voter whose clock read below zero rested
for ever. Seeded runs have small clusters, so they found that only with every cluster counted as large: 34 of 601
failed, and none with the fix.

## What the 11 s were

Every host applies the whole change of the map, in code that has hardly run. Each spends 0.13 to 0.23 s of CPU meanwhile,
so the time follows the hosts on a core, and a core of its own for the leader does not shorten it:

| Survivors for each core, voters apart | The median host's CPU | Their product | Every shard available |
|---|---|---|---|
| 31 (1,000 hosts) | 0.13 s | 4.0 s | 5.3 s |
| 45 (160 hosts) | 0.16 s | 7.3 s | 7.6 s |
| 73 (256 hosts) | 0.17 s | 12.5 s | 12 to 14 s |

Sending each host only its own shards would not do: any host routes any call.

## Figures

`bench/run --only large-cluster` on 32 cores, of which the voters have four. One run each.

| 1,000 hosts | Before (`3c4fd6c`) | After (`e9e9a19`) |
|---|---|---|
| Idle: the leader; another voter; the median host, % of a core | 29; 2.6; 0.47 | 12.5; 1.0; 0.20 |
| The leader's resident MiB | 198 | 165 |
| The leader's rack of 125 killed: every shard available | 4.5 s | 5.3 s |
| Healthy hosts marked down; leases lost | None | None |
| While starting: hosts marked down; leases lost | 0; 72 | 5; 278 |

On four cores with 160 hosts, the shards took 6.7 s before and 7.6 s after, under different collectors.

So with cores of its own the old leader kept up too, and neither the recovery nor the start is better. The failures
came where the leader had less CPU than it needed, and it now needs under half as much. Its cost follows its
exchanges, at about 90 µs each before and after. Leases are now most of them, so 1% would need hosts to get their leases
through others.
