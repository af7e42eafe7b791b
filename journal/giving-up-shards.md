# Giving up a lost shard

**The problem.** Three of eight hosts came back with empty disks. Seven shards had no copy left, yet
`status` said "512/512 conform", since it counted the hosts that the map called complete and those were
up again. The reason given to clients was that a primary was being chosen. No command ended that.

Reopening such a shard empty is easy. Making that safe is not, since an empty shard makes five false claims:

| It forgets | And then |
|---|---|
| A pointer to another cluster | The object is created a second time |
| That an object existed | A claim with `create` hands out an empty inventory, at an epoch that was used before |
| A directory vote | A second first home is chosen |
| A standby's copy | An heir reads an older state |
| That it has not handed its records over | The list finishes, and the standbys delete the last copies |

| Option | Why not |
|---|---|
| Mark the shard, and take every missing name in it for lost | New names are missing too. Telling them apart needs an era in every directory vote, and refilling from standbys needs a new protocol |
| Retire the cluster, abandon the rest, and add it again | No new code, but the region is closed meanwhile, and a group of one cluster cannot do it |
| **One change gives the cluster a new seat, as the heir of its own last one** | Built |

With a new seat, all that was lost belongs to seats that never grant again. New names go to the new seat,
handover refills from standbys and directory members, and `abandon`'s survey decides what is `LOST`. One rule is new:
a list's member keeps silent about a shard that it gave up, unless the list cannot do without it.

The price is that the cluster's sessions end within a minute, and that its other records are handed over
to itself. That seemed fair for a step that follows the loss of every copy. The options were weighed by reasoning.

**A wrong guess.** A shard whose last complete member went during repair has a primary, which waits for its
gaps for ever. It was first called lost if no former member had any copy. But a wiped host may have rejoined
and left again with an empty one, so disks now report their gaps, and the leader looks for a position that none covers.
