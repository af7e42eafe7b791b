# The largest dense cluster, release against release

## The question

On one machine a packet costs a few microseconds. On the target's virtual machines it crosses a tunnel on the host's own four cores, and other tenants take some of those.
So one machine cannot say which of these holds there:

1. Does the largest dense cluster, 30 hosts in cells, carry its share of 67,000 activations a second? What does 0.5.0 carry on the same machines?
2. Do two shard loops on four cores gain more than their extra packets cost?
3. What do a robbed host and a killed rack cost its players?

That takes 30 machines of four cores, and 8 for the load.

    plan --hosts 30 --clusters 1 --no-spare --objects 15000000 --threads 3 --sample 1000     # seven racks, heaps of 5 GiB, warmed as shipped
    play p --rate 34000 --warmup 20 --seconds 190 --at={20:rate=67000,62:rate=100000,80:rate=47000}
      --at={90:starve=use/h7,115:heal=use/h7,125:kill=use/r2}

One cluster has no standbys, so both classes are `survive: rack`. The starved host shares its cores with 32 spinners. Each column is one run on a fresh import, and every promise held in each one's sampled calls.

## Before any work on speed: one loop or two

Both ran `3c60e108` on the same machines, which had under 1% of their time stolen. A pair is the local median and p99, in ms.

| | One loop | Two loops |
|---|---|---|
| The import, s | 108 | 75 |
| 34,000 a second | 17; 61 | 29; 168 |
| 67,000: two windows | 22; 82 and 22; 80 | 32; 418 and 27; 92 |
| 100,000 | 31; 287 | 39; 197 |
| Machines busy at 67,000, % | 65 | 71 |
| A loop runs; waits for a core, % | 54; 28 | 33; 42 each |
| A robbed host, at 47,000: the worst 5 s; the longest call | 3,146; 7,209 | 1,245; 2,884 |
| The repair of a killed rack | 16; 172 | 49; 1,507 |
| Its shards are whole after, s | 41 | Not in 65. The judge set hosts aside 21 times |

**One loop stays.** Two win only at the highest rate and in an import.

**The machines were as busy at 34,000 a second as at 100,000.** A host sent about 19,000 packets a second at every rate, and the tunnel took 29 points of its cores for them, with 6 more in interrupts.
That answers what [the last table](where-the-time-goes.md) left open, why a loop waits for a core beside idle ones. The tunnel has a thread for each peer and direction, so a turn that sends to twenty peers wakes twenty threads at once.
One machine's scheduler counted about 50,000 wake-ups a second, and most kinds of thread waited 60 to 130 µs for each, whatever their priority. More threads of our own only add to those.

## Two regions are harder than one cluster

The same machines then ran two clusters of 16 and 14 hosts, with 6 million objects and the escrows' standbys. That build changed its loops' rests every 10 s, to race eight rules.

At 2,000 activations a second for each host, the larger cluster's loops ran for 70 to 73% of the time and waited for 13 to 16 more, on machines that were 57% busy. So with standbys and travellers, the loop's own work is the limit again.

**There the judge made an outage of a healthy cluster.** It set a host aside seven times in 107 s. Each left all its writes at once, so up to 1,972 of 3,072 shards were short, and 7,000 were copied.
The others took that host's load and the copying, and the next one fell behind. Hosts shed 2.1 million calls, and the local p99 was seconds. Once the verdicts paused, the same load had a p99 of 76 ms.

| A loop's rest, once the verdicts had paused | 60,000 a second: local median; p99 | A host's packets a second | Idle, % | 24,000 a second | Packets |
|---|---|---|---|---|---|
| As 0.5.0's rule, which hardly rested here | 23; 76 | 20,200 | 34 | 10; 30 | 19,100 |
| 2 ms | 26; 73 | 13,100 | 40 | 13; 25 | 10,400 |
| 4 ms | 37; 99 | 11,000 | 43 | 25; 70 | 8,200 |
| 8 ms | 54; 111 | 8,200 | 52 | 41; 70 | 5,700 |
| 1 ms, and sending every 8 | 34; 76 | 9,100 | 45 | 21; 30 | 7,000 |
| 2 ms, and sending every 8 by a common clock | 40; 86 | 8,700 | 45 | 24; 37 | 6,100 |

Each figure is the median second of one window of 8 s.

## 0.5.0 against the new turns and marks

Forty minutes later, on other machines with as little stolen, 0.5.0 ran and then `ca546b9f`. That has the rests for room, the marks without a copy and the shorter failover, but not yet the judge's or repair's changes. Both had the new generator.

| | 0.5.0 | `ca546b9f` |
|---|---|---|
| The import: s; GiB written | 96; 317 | 105; 271 |
| 34,000 a second | 14; 76 | 14; 42 |
| 67,000: three windows | 20; 92, 20; 102 and 21; 72 | 25; 139, 21; 90 and 20; 58 |
| A write's median then, ms | 35 | 38 |
| Machines busy, %; a loop runs, % | 62; 53 | 55; 44 |
| For an activation: packets between machines; KB written | 9.2; 66 | 6.8; 35 |
| 100,000 | 29; 180 | 29; 213 |
| A robbed host: the worst 5 s; the longest activation | 7,864; 11,272 | 2,753; 4,588 |
| A killed rack: the longest write | 819 | 721 |
| Its repair | 16; 98 | 20; 152 |
| Its shards are whole after, s | 39 | 43 |

**Both releases hold the cluster's share on quiet machines.** So what made this cluster refuse a third of its logins in the last full run was not its own load, but standbys, travellers and robbed machines.
The new build does the same work with a quarter fewer packets and half the bytes written. Its waits are no shorter beyond the noise, except beside the robbed host, and its repair is a little worse.

All that was refused, 0.02% at 67,000, were claims on the few shared objects that timed out behind another owner.

## Three regions, as a rehearsal

`0e9ba0a7` then ran on those machines as three clusters of 8, 7 and 15 hosts with 13.5 million objects, and the judge no longer cascaded: it set one host aside in an overload of a minute.

- The fullest cluster held 2,070 activations a second for each host, at a local p99 of 139 ms, and not 2,950. Its loops then ran for 78% of the time, on machines that were 63 to 77% busy.
- A retirement of 4.5 million objects had not ended after 125 s, and the local p99 was 4.5 s meanwhile. Three hosts did most of the shedding. All three were voters, whose loops waited for a core for 21 to 31% of the time.
- A silent rack left six hosts with that cluster's load. They refused an eighth of the group's logins, and mended no shard in 25 s.

The three races took 113 core-hours.
