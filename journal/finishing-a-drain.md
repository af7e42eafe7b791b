# A drain is finished when the copies are replaced, not when the hosts have left

**The problem.** The audit's `drain` part drains a rack while hosts crash, and then reads the other racks' disks. In one run the drain
was called finished just after one of its hosts had restarted, and that host still had replicas. An operator who then switched the rack
off would have left those shards with two copies.

**The cause.** Progress counted a drained host wherever it was placed or a member. A host that crashes leaves its shards at once, and its substitutes
start copying only a minute later. In between it was neither, so it counted for nothing, though its disk had the third copy of every older record.

| Option | |
|---|---|
| Finish only when every shard of the cluster is settled | Repair or balancing elsewhere would hold up a drain that is done |
| Keep a restarted host a member while it is drained | It would change failover, to mend a report |
| **Count the shard's former members too** | The map already lists them until the shard has settled |

Only the last was built (d99a2dc); the others were weighed afterwards, by reasoning. `DrainTest.aDrainIsNotFinishedWhileALostHostsSubstitutesAreEmpty`
kills a host, drains its rack, and demands three complete copies of every shard when progress first reaches zero. The audit's part passes since.

The simulator's seeds drain hosts too, but had not found it. The audit did because it looks at the disks at the moment that it is told "finished".
