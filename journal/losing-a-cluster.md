# What outlives a cluster, and how the rest is given up

## The problem

An object's replicas are all in its home cluster, so that the usual call stays there. When that cluster
goes dark, its objects can be refused, served from a copy elsewhere, or started again. Starting one again
while its old owner may still be saving duplicates every item in it.

## Options

The losers were ruled out by reasoning or in models; none was built.

| Option | Why not |
|---|---|
| Every shard's replicas span regions | Every grant and release, too, waits for a round trip of 17 ms or more |
| Copy to another cluster in the background | The heir serves an older state than one that was acknowledged |
| Start an unreachable object again, and reconcile later | Two owners during any partition |
| **Each class chooses** | Chosen. `survive: rack` waits for nothing far away, and is refused while its home is dark. `survive: cluster` waits for the nearer of two standbys at each write, but not at a grant |

Grants need no standby because an heir raises the generation, which outranks every grant that it never
heard of. [Reading a list](reading-a-list.md) has how the heir finds the last write.

## Giving up is a change of its own

No timeout ever turns "stranded" into "gone". `config abandon` does, and only once the cluster must have
stopped saving. That is the one place where which writes are accepted rests on a clock. The objects are
then `LOST` and not `NOT_FOUND`, since a game that creates what it cannot find would hand out empty
inventories.

## What failed

| Found by | Fault | Now |
|---|---|---|
| A model | Abandoned names simply started again. One that had moved out in time was live twice | Every seat is asked, under one configuration |
| Seeded runs | An owner in a cut-off cluster kept its lease past the isolation limit, and overlapped the owner after an abandonment | No session's lease outlasts that limit |
| Seeded runs | A class that was protected after its heir went dark lost objects that the heir had never taken | Only what an abandoned list may have read is distrusted |
| States of 1 MiB | Handover was paced by records, up to 128 under way on a host. Healthy hosts looked late and were replaced, which added more copying | It is paced by bytes: 1 MiB under way, and 8 MiB a second |
