# What standby copies cost

## The problem

At [the dense target](dense-runs.md) the thread that serves shards was full, and one cluster with no standbys had carried twice the rate. Yet only 15% of the standard workload's activations are of protected objects.

## The roofline

An escrow is minted, written six times in three holds, deleted and forgotten. These counts are from the code.

| For an escrow | Before | Now | Floor |
|---|---|---|---|
| Its eight changes, in three clusters | 24 commits | 24 | 24 |
| Grants and releases | 4 | 4 | 4 |
| Noting that one standby has a change, and then that both do | Up to 16 | Up to 3, and one for each long pause | 1 |
| Forgetting it | Up to 7 | Up to 7 | 3 |
| Messages for its 20 requests to standbys | Up to 80 | 40 | 36 |

So standbys added nearly half to the workload's commits. None of those waited for [the pulse](pulse.md), so each also caused packets and flushes of its own.

## The changes

| Change | Price |
|---|---|
| **Notes ride on the next head.** That a standby has a change is kept in memory, and the next write or release stores it. Only a record that stays quiet for 0.7 s gets a commit for it | After a failover, the changes of the last second are sent again, and their objects need a standby in reach. That was so for a few milliseconds before. Classes with history still store it at once |
| **Patient copies.** A busy host marks an owner's copies and its purges as patient, and a busy standby then lets them wait for its pulse | Up to 10 ms of a protected write, between busy clusters only |
| **Shortcuts.** The answer to a patient request names the host that served it, and the shard's next copies go there. That host is simply a contact, so a stale shortcut is passed on | Up to 64 more connections for a busy host. A failed one is avoided for 30 s |
| **The seal in memory.** A standby read its seat's mark from the store twice for each copy | One more cache to keep right. Two planted bugs guard it |

## The races

[One build](../experiments/standby-costs/README.md) changed its option every 4 or 5 s in one lab. The CPU is the serving threads' alone, for an activation, in each of three turns.

The standard workload ran on three clusters of seven hosts, at 600 activations a second each, on a quiet machine of 32 EPYC cores. The other figures are medians.

| | CPU, µs | Packets | Local p50; write p50, ms |
|---|---|---|---|
| Before | 998, 1,124, 1,149 | 25.2 | 10; 25 |
| Notes ride | 896, 1,153, 938 | 16.6 | 34; 70 |
| Patient copies | 971, 1,135, 1,162 | 22.6 | 12; 27 |
| Shortcuts | 931, 1,106, 1,153 | 25.1 | 11; 23 |
| The seal in memory | 884, 1,102, 1,169 | 24.5 | 15; 24 |
| **All four** | **991, 1,026, 1,094** | **20.4** | 12; 27 |
| And pulses 10 ms apart | 947, 1,055, 1,080 | 21.1 | 11; 23 |
| And the confirming round on the pulse | 900, 852, 1,051 | 16.1 | 23; 61 |
| That, 10 ms apart | 920, 998, 779 | 16.0 | 18; 51 |
| That, 20 ms apart | 816, 986, 854 | 10.8 | 62; 74 |
| That, 5 ms apart, with grants on the pulse too | 960, 985, 965 | 15.2 | 14; 29 |

That race ranks little. A thread that is 60% busy spends what it saves on more wake-ups, and a turn that met a stall gathered more and looks cheaper, as the second row's waits betray.
Socket writes and wake-ups were 37% of that thread, and replication and records together 15%.

So it was run again flat out, on three clusters of three hosts, with cycles of one protected write. Other work shared that machine, and the first turns were still cold.

| | CPU, µs |
|---|---|
| Before | 650, 337, 401 |
| Notes ride | 451, 359, 261 |
| Patient copies | 437, 382, 326 |
| Shortcuts | 518, 306, 313 |
| The seal in memory | 529, 374, 263 |
| **All four** | **383, 300, 244** |
| And the confirming round on the pulse | 388, 336, 263 |

## Not taken

- **The confirming round or grants on the pulse, and longer pulses.** They save a fifth of the packets or more on a host that has time, and add to its waits. A full thread gathers by itself.
- **Not sending a tombstone again before its purge,** if its head says that every standby has it. That is about 1% by count, and heads from before 0.3.1 do not say.
- **Parcels of copies for each pair of hosts.** Not built: a turn's messages to one peer already share a packet.

**A wrong guess** was that standbys explained most of the gap to the single cluster. That one also had a tenth of the data.
