# A group has only 511 eras

**Open.** **Found by** a review of the project's records.

**How it shows.** After 511 abandonments, give-ups, rebuilds and restores, the next is refused. Nothing is lost, and a backup can be restored into a new group.

**Cause.** An epoch has nine bits for the era. One give-up takes at most 256 damaged records, so wide damage uses several.

**Nothing was built.** These were weighed:

| Option | Why not |
|---|---|
| Widen the field | Stored records, archives and games' own databases hold epochs, and all 63 bits are in use |
| Give up several batches in one era | The cluster grants between two batches. A record of the second may so have had an epoch of that era, and the object that replaces it must outrank that |
| Larger batches | It only puts the end off. A shard's digests travel in each of its reports, and lie in every host's shard map |

A standby's ruined copy [now mends itself](../storage/ruin-holds-up-handover.md), and uses no era.

**Test.** `ErasTest`, which is expected to fail.
