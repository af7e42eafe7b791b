# One frame that was ruined on every replica lost its shard

Left by the model that fixed [a bug beside it](unnoticed-ruin-loses-shard.md), which found it by reading. It was then shown in the simulator, and on real hosts of 0.3.1.

**How it showed.** A shard's three members lost power, and the same frame was spoilt on each beyond what a checksum or parity mends. All three replicas were dropped, so the shard was lost, with its sound records.
With one replica spared nothing was lost. No wrong answer was given.

**Cause.** A replay that cannot stand in for a frame drops its replica, which could otherwise be believed while it is older. The ledger cannot stand in for these three.

| The frame | The first plan: keep the replica, marked as damaged | Why it was not built |
|---|---|---|
| The latest metadata | Use the frame before, if that has the open term | An idle shard's last frame is its term's start. An older one also has an older word of vouching, and an older horizon than the tombstones that are left |
| Part of a checkpoint | Serve the keys that it has, and refuse all others | Those records are lost though they are sound, and the shard's own marks may be among them |
| A change not known to have committed | Commit it as a ruin | It costs that record, and commits past vouching and short records |

**Fix.** Each disk can restore the frame byte for byte, so no layer above the store has to guess, and nothing older can be served. An `Echo` in a later page repeats the *fronts* of frames: header, key and head.
They are laid end to end and folded by XOR to 16 KiB plus two fronts. That is a plain copy of a sync's few frames, and 3% of a checkpoint. A restored front must pass its own checksum.
An echo is stored as a moved record at position 0, which every release passes over, so a host can be rolled back.

## What was tried

| Step | Result |
|---|---|
| A plain copy of each checkpoint | Not built: it doubles the reserve for compacting, and the log that a restart replays |
| An echo of committed changes too, which is simpler | Three bounds of `StoreSpaceTest` broke; 5,000 grants took 1.09 MB. Those keep only their line in the ledger |
| 256 rows to a frame, and an echo each 512 KiB | A full disk of 64 MiB held 74.9% records, where the test demands 75%. So 128 rows, and 1 MiB |
| Writing restored bytes back | Not built: a power cut could garble the page's other frames, and a bad sector fails the write. A compaction empties the segment instead |
| The first fold | Five of six damaged checkpoints stayed lost. A batch's first frame gets a flag after its front was taken, so the XOR did not cancel. Plain copies had hidden that |
| One random bad page after random calls, 8,000 runs | 18 lost a replica, all of them killed right after a sync. Frames after a copied tail get their bytes late, and so their echo at the next sync. The test was given that sync, and seed 560 still failed |
| A wrong guess at that seed | That an unfinished compaction's rows had no echo yet. The hole was real, so the ledger lists those frames, and replay does without them where it has the rows already |
| Its true cause | A front began in the bad page and ended in the last, so it was not yet due, and the mark had only its end. Such a frame is echoed and listed twice. Then none of 4,000 runs lost a replica |
| Marks that copy 8 KiB, as before | Echoes pushed small writes past that, so their marks waited. See below |

Three smaller holes were found by reading, each of which let one bad page cost a replica. A frame that crossed into a page could be listed in that same page. A commit could be noted only in its change's own page.
And a page of roll calls could leave idle replicas in doubt, so those are echoed too.

`SlowReplicasTest.savesGoOnThoughEverySyncTakesOverASecond` failed on the way, and turned out to pass by its seed. Its saves take about 10 s of the 15 allowed.

| Seeds 1 to 30 | Fail |
|---|---|
| Before echoes | 18 |
| With echoes | 29 |
| And marks that copy 16 KiB | 19 |
| And 64 small batches under way to a member, for 16 | 11 |

## Cost

Bytes of log for each change, from the store alone in the simulator: 200 replicas, keys of 24 bytes and heads of 40, each change committed after its sync, and each save vouched for.

| | One to a sync: 0.3.1 | With echoes | 50 to a sync: 0.3.1 | With echoes |
|---|---|---|---|---|
| No state, as a grant | 181 | 355 | 173 | 341 |
| 100 bytes | 380 | 518 | 382 | 645 |
| 1,000 bytes | 1,292 | 1,457 | 1,280 | 1,536 |
| 10,000 bytes | 10,362 | 10,690 | 10,292 | 10,597 |

Compaction frees them, and comes that much more often. No sync or message is added. Throughput and CPU were not measured.
Changes and metadata could wait a second for their echo, as rows do, which would save most of this under load. But a change is uncommitted for about that long, so the third case would be open again.

## What is left

A replica is still dropped, and so a shard lost if that happens on every disk, where:

- a frame and its echo are both ruined, or a committed change and its line in the ledger, as by a bad stretch of several pages ([an attempt](../../far-copies.md));
- both copies of an older segment's header are, which share a sector ([fixed in 0.4.1](segment-header-loses-replicas.md));
- a frame has no echo yet: in the log's last page, if the marks' copy and the parity are ruined too, or after a copied tail in the last write before a crash.

**Tests.** `RuinedOnEveryReplicaTest`, whose three cases were expected to fail, `EchoTest`, and `StoreModelTest.noOneBadPageCostsAReplica`.
On three real hosts with 200 objects, the header of each of the three kinds of frame was overwritten on every disk, once each, and all were served. Release 0.3.1 lost the shard at the first.
A host that was upgraded and rolled back to 0.3.1 read the echoes' log with no gap.
