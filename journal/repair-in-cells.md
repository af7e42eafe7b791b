# Repair in cells

The default rate [no longer lapses](bugs/placement/default-throttle-lapses.md).

## The problem

[Cells](cells.md) leave all of a lost host's copies to four hosts, where a hundred shared them. Each copied in 32 MiB a second at most. The rate of losses from failures that follow
each other goes as the fatal sets of hosts, which cells cut 17 times, and as the square of the time for which a shard lacks a copy. So cells were safer only while that time was under
four times as long, which is up to about 4 GB on a host. That was arithmetic, and no run had shown it.

Under a tight throttle a tester, a model, had also seen a shard lack a copy for 30 s while others only moved.

## The options

| Option | Outcome |
|---|---|
| Substitutes all over the cluster, which come home afterwards | Not built. The only complete copies are on the same four hosts, so they bound the repair as they do below. It copies everything twice, and opens cold links just as a rack is lost |
| The same, for what is not copied after 15 s | Not built. A crowded cluster takes longer than that for want of CPU, and would get thousands of new terms at its worst moment |
| Cells that grow with the data | The only way to make repair as quick as scatter's at any size. Not built: the planner knows no sizes, and a growing cluster would move all its data again and again |
| Eight times the default rate in cells | A host of the target has about 250 MB to copy, which needs no more. It would take the CPU from calls just after a failover |
| **In cells, the default rate holds missing copies for 10 s only** | Kept. Small repairs are as before. A large one is left to the work scheduler, which gives it what calls leave. A rate that an operator has set always holds |

By the same arithmetic, for 450 hosts, with the wait of 10 s for the host's return:

| On a host | Scattered, s | In cells, before | Now, if a host copies 200 MB a second |
|---|---|---|---|
| 1 GB | 10 | 17 | 17 |
| 4 GB | 11 | 40 | 23 |
| 100 GB | 39 | 755 | 143 |

So a loss is rarer than with scatter at every size, if hosts copy that fast. It is still 17 times larger when it comes, so more shards are lost on average this way, and as many by failures at one moment.
The work scheduler does not see the network. On a slow one a long repair fills the link, and the manual says to set a rate there.

## Missing copies first

A host that is leaving gradually is still a complete member, but was counted as a missing copy. Its shards and those that really lacked one then tied, in the queue, for the four places, and for the throttle.
Now a shard that lacks a copy is first in the queue, has places of its own, and waits only for the bytes of its like.

The two seeds of `StrainedClusterTest` that had shown it no longer did, even before the change, so the cause is from reading. `RepairTest.underATightThrottle…` shows the wait for places and bytes:
before, all of a drained host's moves ended while shards lacked a copy, and now none does.

The throttle is two times at which its debt is paid, in place of a queue and a timer. `ThrottleTest` has its rates.

## Counted again

The arithmetic above was too kind to cells. It squared one time that has the wait of 10 s in it, but a shard with one copy does not wait. Scattered, it has a second copy in moments. In a cell a second failure leaves half of a host's bytes at one copy, and three hosts to copy them.
And hosts under load really copied about 30 MB a second, and [now 55](cheaper-moves.md#repair). [`odds.py`](../experiments/cells-against-scatter/README.md) gives the chance of a loss in cells over that of 0.4.1, for 450 hosts:

| GiB on a host | 0.5.0 | At 55 MiB a second | And one copy goes before two | And one of its substitutes before the other |
|---|---|---|---|---|
| 1 | 2.3 | 1.1 | 0.6 | 0.3 |
| 2 | 4.1 | 1.8 | 0.9 | 0.5 |
| 5, as in the target | 8.4 | 3.2 | 1.6 | **0.8** |
| 10 | 13 | 4.6 | 2.3 | 1.2 |
| 100 | 32 | 9.8 | 4.9 | 2.5 |

So the order of copies gains more than their speed. In `RepairPaceTest` six hosts lose two under a tight throttle, which leaves eleven shards with one copy:

| Order | None has one copy after, s |
|---|---|
| First in the queue, as it was | 195 |
| Its own places and its own turn at the throttle | 59 |
| Only for the first of its new members | 124. One host was first in most shards |
| **Only for one of them, by the shard's index** | 36 |

**Cells are now the safer up to about 7 GiB on a host, by arithmetic, and still not above that.** Each loss is still 17 times larger.
Cells that grow would not mend it: the fatal sets grow with the square of a cell's size, as fast as the square of the time falls, until a cell has more sets than shards.
Substitutes outside the cell would about double the rate, as the same four hosts must read it all. What is left is to scatter the shards of hosts that hold much, which was not built.
