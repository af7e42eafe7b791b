# What an idle host spends

## The problem

An idle host should use under 1% of a core. A controller's leader used 1.5% to 2.6%.

We expected a sweep over all shards. A profile of the leader showed none that mattered: all periodic
timers together were 7%, the watch over hosts 6%, Raft 11% and compiling 8%. The rest was spread
over sockets and the loop. The cost follows the number of times that the thread wakes, at about
0.3 ms each, presumably because its code is little compiled and has left the processor's caches.

## Options

| Option | Verdict |
|---|---|
| Sweep for silent hosts on the host's own beat, with one extra timer when a host's time is nearly up | Built. Five wakes a second fewer, and a silent leader is marked down in 1.13 s, not 1.30 s (simulated median) |
| Draw lease renewals together, so that they share a round of Raft | Built. Hosts are only ever told to ask sooner |
| Put periodic timers on a grid of 200 ms | Built, in the real loop only |
| Hold renewals until the next heartbeat | Not built: it takes from the lease's slack |
| Slower heartbeats | It slows failover. Built later [for large clusters](a-thousand-hosts.md#fewer-beats), with a way round that |

## Figures

Labs of four hosts with three tables of 1,024 shards, side by side on a crowded machine (a load of 60
to 100 on 32 cores). Each cell is the share of a core in minutes 1 to 3, then 4 to 6. The first lab's
build was also a quarter of an hour older in other ways.

| | Leader | Other voters | Other host | Leader's wakes a second | Leader's resident MiB |
|---|---|---|---|---|---|
| Before | 1.65%, 1.52% | 0.90%, 0.75% | 0.54%, 0.40% | 38 | 230 |
| After | 1.38%, 1.11% | 0.84%, 0.65% | 0.49%, 0.37% | 27 | 212 |
| After, without transparent huge pages | 1.52%, 1.27% | 0.93%, 0.73% | 0.54%, 0.39% | 26 | 184 |

A third lab of the new build had a leader at 1.22% in its tenth minute, a fifth of it compiling. So
the leader still misses the goal, and with huge pages misses 200 MiB too. Other hosts meet both. What
is left is mostly the two heartbeats, Raft's and the roster's; a voter could send one for both.

A later look, at four hosts on five otherwise quiet cores in their second minute, found a leader at 1.42% and
181 MiB, with 26 wakes a second. Its profile was flat: Raft a quarter, beats and the sweep a quarter.

## The 1.4% was warming up

Those looks were all early. One lab of four (`3c4fd6c`, on crowded cores) had its leader at 1.6% in its second minute,
0.45 of it compiling and the rest in code not yet compiled. In its eleventh it used 0.68% and 187 MiB, and the others
0.35 to 0.46%. So a small cluster meets both goals with no change. A large cluster's leader
[does not](a-thousand-hosts.md#figures).
