# Late answers put off a host's next renewal, until its lease ended

**Found by** a model tester, on real hosts.

**How it showed.** Five idle hosts, each 500 ms late, stopped granting 24 and 31 times in a minute, under one leader.

**Cause.** Every answer restarted the timer, however old its request. With a delay L, retries went on for L, and their answers put off the next request for L more.

**Fix.** The next request is due a period after the last one left (`HostLease`). Retries wait for as long as answers have lately taken. Requests come more often only if an answer leaves less than two periods of its lease.

## The same mistake elsewhere

Each of these threw away an answer that was still good. All were shown in the simulator.

| Wait | What broke | Now |
|---|---|---|
| 1.5 s for standing and partings | [Standing](../networks/slow-network-ends-standing.md) | As long as a standing lasts |
| 1 s for a voter's note of a renewal | Every session ended, once a round trip to the voters passed 1 s | 3 s, and the allowance |
| 200 ms for the voters' renewal while there is no leader | The same, during an election | Also what their last answer took |
| 1 s for a command at the leader | No session opened at another host, at 400 ms | The allowance |
| 250 to 500 ms for an election's votes | No leader was ever elected again | The allowance. From the fourth vain election, a second of grace for each |

The **allowance** (`LeaseDelay`) is twice the time by which this host's last two leases were both later than 150 ms, and at most 4 s. Every call between hosts gets it, as it gets grace.
Grace alone missed all this, since it goes by a thread's own lag.

| Option | Why not |
|---|---|
| Ignore answers older than a period when setting the timer | Built first. It keeps the lease by retrying twice a period for ever, and mends no other wait |
| One open request for each host | The lease then lapses once an answer takes 2.5 s |
| Lengthen each timeout | Every dead peer would be waited for longer |
| Learn a timeout for each peer | A sick host would earn patience by being sick |
| Count the delay as grace | Grace also puts off marking hosts down, and blaming them |

The new timing exposed a wait in the Raft library: an entry that came while a lease's round was open stayed until the next heartbeat, 250 ms later. `SilentHostTest` failed on it. The entry now leaves with the round's answer.
Two of `StrainedClusterTest` then failed, on faults of the judge of health that they had missed by their seed:

- Under strain, a host that was set aside for its silence left its shards before they were copied. It now stays until then, as a slow one does.
- Passing spells caused 4 to 8 demotions, by the seed, and each election ended the rest between them. The rest now grows with each repeat, and a new leader begins with a long one.

**Cost.** While leases are slow, a dead peer is waited for up to 4 s longer, and a dead leader 2 s.

**What is left.** An answer takes up to eight hops. At 550 ms each that was 4.1 s of a lease of 5, and leases lapsed for moments. Such a network needs a longer `host-lease`.

**Tests.** `SlowNetworkTest`.
