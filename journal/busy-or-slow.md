# A busy cluster is not a slow host

**The problem.** The first lab of 150 processes, on one machine that other work had already filled,
took 91 s to create 23,000 objects. The leaders' logs showed 217 replacements of hosts that were all
healthy. Each replacement issued hundreds of terms and started copies, which made more hosts late.

The limit that was meant to prevent this, at most a third of the hosts blamed at once, only set the
size of the wheel: blame is lifted after a second or so, and the next third is taken.

| Option | For | Against |
|---|---|---|
| Call a batch late after longer than 500 ms | One constant | A single slow host stalls its shards for that long, always |
| Blame nobody while many are late | Ends the wheel | A rack that is cut from its peers but not from the leader makes everyone accuse everyone, for ever |
| **While many are late, blame only for batches 2 s late** | Ends the wheel; a cut is still mended | An overload deep enough to hold batches for 2 s still replaces hosts |

"Many" is more than a third of the hosts, each called late by two others within 3 s. It takes two,
since one half-connected host accuses all its peers.

In the simulator, with every disk of 24 hosts taking 250 ms to sync for 30 s (`BusyClusterTest`), the
replacements fell from 70 to none.

The load generator had its share of the blame. Its preload kept 1,024 creations open for each cluster
and thread, and a creation is a write in five clusters. It now starts with 32, and widens only while
objects take under 600 ms.

## Hosts short of CPU

That rule was not enough. With a rack silent on a crowded machine, owners lost up to 37,000 objects, and at
3,000 hosts two clusters lost sessions in another's retirement. Two cases reproduced it on five cores:

- **Starved:** eight hosts at 4,000 activations a second beside 20 spinning processes, and then the leader's rack frozen.
- **Heavy:** 32 claimants on 96 objects of 1 MiB in a retiring cluster, with TLS and the first compiler tier only.

No single queue was the cause. Every wait was fixed, and whatever outlasted its wait was done again.

| Found | Change |
|---|---|
| A renewal was given up after 1 s by its host and 2 s by the client, though its lease had 7.5 s left. Once every trip took over 1 s, none counted | Calls wait longer under strain. The client asks again but takes either answer |
| Beats and Raft queued behind megabytes on one socket, and one turn encrypted all that waited | A second connection; 512 KiB of TLS for each connection and turn |
| Hosts that were only late were marked down or replaced, and leaders deposed | Each host measures its own lag, and those waits [grow with it](../docs/hosts.md#overload) |
| A queued 1 MiB batch was sent again every 0.8 s | An empty batch goes first, and the large one only if that overtakes it |
| Errands from other clusters bypassed the intake. On 68 hosts a flood of them cost hosts their leases | They take their turn with clients' calls. Not measured again by itself |
| Writes queued for the client's retry budget behind activations, until their 15 s were up | Owners' calls go first |
| A nearly full host was given copies, turned them away, and was given them again, every 2 s | A repeated refusal stands for up to 16 s |

| Other option | Why not |
|---|---|
| Longer fixed waits | Every real failure would take that long to mend |
| The controller on a thread of its own | Shards, routes and sessions read its ledgers on every request. Not built |
| Never replace a host that says it is strained | One with a noisy neighbour would slow its shards for good. It gets 15 s |

Each figure is one run. The last rows also have other speed work that was done meanwhile.

| Heavy | Full service | Healthy hosts replaced | Renewals that failed for want of an answer |
|---|---|---|---|
| Before | 50 s | 13 | 57 |
| Grace for hosts, and the second connection | 62 s | 6 | 0 |
| Empty batches first; a dispute must last four graces | 51 s | 0 | |
| Grace for every call; an empty batch is answered after the sync | 19 s | 0 | |
| All of the above | 14 and 18 s | 0 | |

| Starved | Objects lost | Of those, with a session | Hosts replaced; two were frozen | Granted a second |
|---|---|---|---|---|
| Before | 6,178 | 3,788 | 10 times | 1,223 |
| Without the changes to the retry budget and errands | 276 | 0 | The frozen | 2,255 |
| All | 0 | 0 | The frozen | 3,051 |

The first guess was that stopping the blame would cure the heavy case. It made it no faster: hosts still
sent 510 MB of repeated batches and 660 MB of answers to errands, for 96 MB of objects. The empty batch had been
answered at once, ahead of the real one's sync, and so reported a loss each time.

The price is slower failover under strain. In `StarvedHostsTest`, with stalls of up to 0.6 s, a first version
took 5.8 s to elect a leader and the session lapsed; candidates were giving up sooner than a vote could return. A
host's first long stall still looks like a death, since it has had no chance to say otherwise.

## A leader that resigned with its answers unread

The audit's `shortage` part, with seed 22101, cost an owner its session under stalls of up to 1.5 s. Its dice
give the stalls: the leader stood still for 1.46 s, ran for 0.1 s while all four other voters stood still, and
stood still for 1.35 s more. A leader resigned after 1 s and half the grace without a quorum's answer, which is 3 s at
most. Two stalls and the age of the last heartbeat pass that, and the overdue timer can run before the answers are
read. The election then took 2 s. The log does not say why a leader resigns, so this is inferred from the times.

`StarvedHostsTest` now plays those two stalls. It failed on 0.2.0 as well, so the first suspect, the early
election of a silent leader's successor, was innocent. Random stalls seldom find it: 100 seeds of 60 s had no election.

| Option | |
|---|---|
| Every voter waits for the whole grace | A dead leader in a starved cluster would be replaced up to 2 s later, out of a renewal's 7.5 s |
| **Only the leader does** | The others elect as soon as before. A starved leader that is cut off learns of it up to 2 s later, and can confirm no lease meanwhile |
