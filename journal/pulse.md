# A pulse for what no claim waits for

## The problem

At the target's load each packet, flush and wake-up serves about one change, and on virtual machines each costs [a quarter of a millisecond](gathering.md#the-floor-at-a-light-load).
Replication's own code is 4 to 5% of that profile, so only fewer events help. An activation with its two writes and release took 51 packets. The goal is 30.

## The roofline

| For an activation | Messages | Syncs asked for |
|---|---|---|
| The game server's four calls | 8 | |
| The grant; the release | 4; 4 | 4; 4 |
| Two writes: entry, vouch and confirming round | 24 | 12 |
| Their signatures, through a relay | 4, and the relay's rounds | |

So 30 needs messages that wait for each other, or fewer rounds. These ways to fewer were worked through for one save:

| | Messages | Flushes in a row | Why not |
|---|---|---|---|
| Today | 12 | 2 | |
| The backups tell each other of their vouches, and the last word to the primary confirms | 10 | 3 | Not built. Backups would decide commits, which is a second copy of the rule |
| Twice round a ring of the three | 6 | 6 | Not built. The same, and a write takes over twice as long |
| No confirming round; the primary syncs its vouch first, and a vouched record is not short | 8 | 3 | A lone surviving backup cannot tell that the other has the vouch, so it refuses an acknowledged write that it serves today |
| [Quick saves](#quick-saves) | 4 | 2 | Worse answers |

## The design

[Earlier tries](sharing-packets.md) had each link wait by itself. That saves only the messages that meet on one link, which is few among 214 hosts.
If all hosts send at the **same moments**, a host gets its peers' batches in one burst, and they share its wake-ups and its flush whoever sent them.

- The moments are multiples of 5 ms by the wall clock. Nothing else rests on that clock.
- An owner's write, its vouch, a release and its seal are patient. Grants, creations, moves and standbys' copies never are.
- Whoever queues for the key's lock hurries the shard. So no rule has to guess whether a claim waits.
- Patient runs join a batch only if its receiver must sync anyway. Joining a mere question would add a flush.
- A patient save spans two pulses, so its signature is asked for at every second one.
- A lone caller only loses. So a host needs six peers and 160 such changes a second, or a thread that is behind.

## The race

[One build](../experiments/pulse/README.md) changed its option every 3 s, on a quiet machine of 32 EPYC cores and **one disk**. Each row is the median of two turns of one lab.
Packets are steady. A tenth of the CPU and 3 ms of the p99 may be noise. A flush is about two disk writes; why two rows stray there was not traced.

| 15 hosts, 2,000 a second | CPU, µs | Packets | Wake-ups | Disk writes | Local p50; p99, ms | Write p50 |
|---|---|---|---|---|---|---|
| No pulse | 2,914 | 51.2 | 35 | 13.9 | 3.7; 6.8 | 7.7 |
| 5 ms, but signatures at once | 2,904 | 47.3 | 28 | 9.1 | 4.2; 14.7 | 12.9 |
| **5 ms** | **2,673** | **42.7** | 29 | 9.2 | 4.0; 10.3 | 13.1 |
| 3 ms | 2,818 | 47.1 | 24 | 6.8 | 3.9; 11.4 | 10.6 |
| 8 ms | 2,641 | 39.8 | 29 | 8.9 | 3.8; 11.0 | 17.4 |
| 5 ms, the confirming round too | 2,767 | 39.8 | 28 | 9.1 | 4.2; 12.7 | 16.1 |
| 5 ms, and the loop [never rests](resting-a-loop.md) | 3,357 | 43.8 | 30 | 9.0 | 2.9; 9.8 | 11.3 |
| Both of those | 2,960 | 40.1 | 37 | 15.2 | 2.6; 7.1 | 14.6 |
| No pulse, no confirming round | 3,000 | 43.7 | 34 | 13.0 | 4.2; 10.4 | 7.1 |
| No pulse, quick saves | 2,693 | 34.7 | 34 | 13.0 | 3.8; 8.4 | 4.4 |
| 5 ms, quick saves | 2,182 | 29.8 | 28 | 9.6 | 3.3; 6.9 | 7.7 |

| CPU, µs; packets; local p99 and write p50, ms | No pulse | 5 ms | Quick saves, no pulse |
|---|---|---|---|
| 36 hosts, 4,800 a second, short of CPU | 3,395; 51.5; 21.8; 18.7 | 3,064; 45.7; 23.9; 26.1 | 2,997; 39.7; 24.6; 9.6 |
| Nine hosts, 12,000 a second | 646; 21.6; 11.1; 13.6 | 590; 17.2; 13.5; 15.2 | 587; 18.8; 17.7; 5.6 |
| Three hosts flat out, a cycle; three turns | 79; 1.05; 27.9; 36.9 | 64; 1.02; 27.9; 31.7 | 60; 0.73; 46.6; 17.9 |
| Their cycles a second | 58,200 | 61,200 | 65,200 |

**The price** is 5 ms of each write, and on this machine 2 to 3.5 ms of the local p99 in all three open-loop labs. There every host flushes the same disk at the same moment, and with a disk each that price is gone.
**The goals of 1,000 µs and 30 packets are missed.** Even with quick saves the CPU is twice that.

## On separate machines

Eighteen virtual machines of four cores had a host each, and 2,400 activations a second in all. The same switches on `3ce6806e`, with no rests, changed option every 10 s in one run.
A figure is the median and range of the turns. A turn's p99 is that of its median second.

| | No pulse, four turns | 5 ms, five turns |
|---|---|---|
| Local p50, ms | 8.6 (7.4 to 10.3) | 7.4 (6.7 to 8.4) |
| Local p99 | 28 (23 to 35) | 24 (23 to 31) |
| Write p50 | 17.7 (14.3 to 19.5) | 20.0 (18.4 to 21.0) |
| The machines' CPU for an activation, ms | 13.9 (13.3 to 14.2) | 12.6 (11.7 to 12.9) |
| A machine's packets a second, its tunnel's included | 29,000 | 24,100 |

So the pulse stays on. It saves a tenth of the CPU and costs a write 2 ms, and the p99's difference is within the noise.

A host that is short of CPU [spaces its turns](spaced-turns.md) instead.

## Quick saves

[They were built](../experiments/quick-saves/README.md): an owner's write is answered once every member has synced it, and a rebuild keeps it. A new primary then cannot know what the old one alone has. So it
fences the objects that were owned, until a term has its full number of members or the owner says which write was its last.

No form of that can answer as well as today. Take a write that is acknowledged after one round, one that only the primary has, and one that was never sent. The primary's disk is the same in the first two, so a rebuild from it
keeps both. The backups are the same in the last two, so they must refuse in both. `RebuildTest.aWriteOrDeleteThatAGrantShowedAsNotMadeStaysSo` shows it: a claim that is granted today is `UNAVAILABLE`.
The rows above time their steady path alone, without the fence's fields.

## Wrong guesses

- **Bursts would halve the wake-ups.** They fell by a fifth. Grants and the game servers' calls still come at any moment.
- **Batches would give most of the gain.** The signatures gave more packets.
