# Longer rests, and one round of sends in a turn

The rule below is now [bounded by the load](resting-to-make-room.md#slow-answers-earn-less).

## The problem

[On five crowded machines](seventy-crowded-hosts.md), cells and [spaced turns](spaced-turns.md) cut packets by a quarter where 60% was expected, and the machines were about 80% busy at any load.
Larger runs then collapsed at 88 to 95% busy. Two things kept turns from being spaced.

**The rule undid itself.** A rest was twelve times the wait for a core, and each millisecond of it shortened that wait. It settled at about 3 ms, with the cores still full.

**A turn sent more than once.** A sync begins before a turn's packets are written, and often ends while they are. The loop then had a task, so it took no rest, read its sockets and sent again.
At a rest of 6 ms a host had 150 turns a second, and 260 rounds of sends.

## The floor

An activation is 4.5 calls. A host of the target has 133 a second, and four peers. With turns 12 ms apart it must send, each second:

| Packets | | For an activation |
|---|---|---|
| To its peers, one each in a turn | 333 | 2.5 |
| To its relay, and the relay's answers | 167 | 1.3 |
| Answers to game servers, which share little | 500 | 3.8 |
| Bare ACKs for calls that take over 40 ms | 200 | 1.5 |

That is 9, and the game servers send 5.5 more. At 3 ms the first two rows come to 15, and the whole to 20. So beyond about 12 ms a rest gains little, as most of what is left goes to game servers.

## Fixed rests on virtual machines

Seventy hosts on five machines of eight cores had 9,300 activations a second, and 16% of their time stolen. All changed their rest every 10 s. Each figure is the median of 32 s.
The machines count a packet about twice, as their network is a tunnel.

| Rest | Local p50; p99, ms | Write p50 | Packets a second, on a machine | Busy | Disk writes a second |
|---|---|---|---|---|---|
| The old rule | 48; 119 | 107 | 89,000 | 82% | 16,600 |
| 4 ms | 54; 128 | 119 | 82,000 | 80% | 13,400 |
| 8 ms | 50; 142 | 113 | 77,000 | 74% | 10,000 |
| 12 ms | 54; 119 | 139 | 71,000 | 67% | 7,700 |

There a rest is nearly free: the waits that noise causes pass during it.

## On one machine

Five hosts with only the quick compiler shared three cores with a load of 665 a second, and took about 90% of them. Each row is the median of two turns of 7.5 s. The halves are two labs.

| For an activation | Packets: between hosts; all | Wake-ups | CPU, µs | Local p50; p99, ms |
|---|---|---|---|---|
| The old rule, about 2 ms | 19.9; 30.3 | 23.5 | 3,657 | 14; 77 |
| 6 ms | 11.6; 22.6 | 15.1 | 2,942 | 23; 56 |
| 6 ms, **one round of sends** | 9.5; 20.4 | 13.9 | 2,908 | 22; 39 |
| 10 ms, one round | 6.4; 16.8 | 9.0 | 2,369 | 32; 49 |
| 8 ms, one round | 7.4; 18.0 | 10.8 | 2,424 | 26; 41 |
| The same, with [one sync in a turn](../experiments/longer-rests/README.md) | 7.5; 18.1 | 10.6 | 2,382 | 26; 39 |

Here a rest of 8 ms doubles a grant. Yet a loop waited as long for a core as on the virtual machines, 0.3 to 0.5 ms. **So that wait cannot say how long to rest.** The first idea, a steeper rule on it, was dropped for that.

## The rule

A rest is a third of the mean time that the host's backups take to answer, and 12 ms at most. An answer includes two rests, so this settles at about what an answer takes besides them.
It is never less than the old rule's, and applies only on a crowded machine, so slow disks or a slow network alone start no rest.

**The first version** also held it to sixty times the excess wait for a core. In the lab above, three turns of each: the rest stayed near 2 ms, packets fell from 33.9 to 30.1, the median from 13.0 ms to 11.5, and the p99 from 46 to 23.

On the virtual machines, with 8% stolen, it repeated the old rule's mistake. The rests are medians for each of four machines. On the fifth they were 4.8 and 8.5.

| | Rest, ms | Local p50; p99 | Write p50 | Packets | Busy | Disk writes |
|---|---|---|---|---|---|---|
| The old rule | 3.3 to 3.8 | 41; 88 | 90 | 94,000 | 82% | 17,800 |
| The first version | 4.6 to 5.7 | 38; 92 | 90 | 89,000 | 78% | 17,100 |
| 12 ms, one round of sends | 12 | 47; **77** | 119 | 71,000 | **60%** | 7,800 |

So **a machine now counts as crowded for 10 s** after the old rule last wanted a millisecond, and the answers alone say how long to rest. They took 24 ms at short rests and 33 at 12, so it should settle near 11.
That last step is an inference: the final rule was not raced. It buys CPU and the tail with the median, which is further from its goal of 30 ms. The machine's busy share was the other possible sign, but means little where hosts are pinned to some of its cores.

Not built: waiting for the sync before a turn's sends. By arithmetic a grant would take 1.5 rests and two syncs in place of 2.5 rests, but on the virtual machines waits hardly follow the rest.
