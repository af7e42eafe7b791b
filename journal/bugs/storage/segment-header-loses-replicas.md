# One bad sector over an older segment's header cost all its replicas

**Found by** a review of [what an earlier fix left](ruined-frame-loses-shard.md), and then shown in the simulator. The same sector on every disk lost those shards.

**Cause.** Both copies of the header lie in the first 64 bytes, and a file without one was taken for a spare. Only the newest segment's was also in the mark.

**Fix.** Each segment has a frame with its predecessor's header. The one that ends a compaction has those of all older segments that are still needed, since their successors may go.
A start that meets a file with no header looks there, and has the segment emptied. The frame is an echo of nothing, which 0.4.0 passes over. A log of 0.4.0 is covered from its first compaction.

| Tried or weighed | Result |
|---|---|
| Always as the segment's first frame | `StoreModelTest` lost replicas. A tail's staged frames may span two segments, and any frame among them makes replay drop them. It now waits until they are taken |
| Only in the next segment | A compaction may delete that one and keep this |
| Working the salt out from the frames | Without the salt, a state that looks like a frame would be believed |

**Cost.** 100 bytes for each segment, and 40 for each older segment at each compaction. A start that meets a bad header reads the replayed segments twice.

**What is left** takes damage in two places: a frame and its echo, or a header and its copy. Echoes were not moved further from their frames, since a frame has none meanwhile.

**Tests.** `StoreModelTest.noOneBadPageCostsAReplica` now spoils first pages too, and `RuinedOnEveryReplicaTest.aBadSectorOverAnOlderSegmentsHeaderCostsNoShard`.
Three tests had used this bug to lose a replica, and now do more damage for the same assertions.
On three real hosts with that sector zeroed on each, 0.4.0 lost the shard, and this release served it.
