# Should grants and releases wait for a sync?

## The problem

Two of a cycle's three commits change only the owner. Held in the replicas' memory, they would take
the disk out of every activation's wait.

The price is in the promises. After a whole cluster's power loss, a session may hold a grant that no
disk knows. The term that follows would have to raise every epoch, and grant nothing until each such
session had been told or had expired. A lost release is milder, but it is still an answered commit
that is taken back, which a replica today treats as a fork.

## Measuring the ceiling first

[experiments/unsynced-grants](../experiments/unsynced-grants) skips both syncs and fences nothing, so
no real design can beat it. Three hosts on a quiet 32-core virtual machine, the standard workload on
300,000 objects, one run each of 8 to 12 s.

| | Local p50, ms | p99, ms | Server cores |
|---|---|---|---|
| 13,500 a second, synced | 4.0 | 20 | 3.7 |
| The same, unsynced | 5.6 | 25 | 3.6 |
| The same, synced, with all data on tmpfs | 4.4 | 24 | 3.8 |
| 300 a second, synced | 1.3 | 6.7 | 1.36 |
| The same, unsynced | 0.73 | 5.3 | 1.43 |

Under load the three differ by no more than repeated runs do. Writes keep the log syncing all the
time, so a grant's sync costs nothing extra, and a sync (0.27 ms at the median) is a small part of the
wait. On a nearly idle cluster the median falls by 0.6 ms and the tail by a fifth.

## Decision

Everything stays synced. The gain is where it matters least, and it would buy a wait after each power
loss and a second kind of commit. Releases alone can gain no more than both did. A disk whose sync
takes several milliseconds would change the figures; none was tried.

The guess that fewer syncs would save CPU at low load was not borne out. The 15,000 objects that are
held throughout save 500 times a second, so most syncs remained.

## Measured again

Those figures are from when the core's thread was the limit, and that patch was no ceiling under load: a grant
still waited whenever its batch also held a write. The present one lets no answer wait for any sync. At 16,000 activations a
second, [in one lab](speed-tail.md#the-ladder):

| | Local p50, ms | p99 of the median second |
|---|---|---|
| Synced, one batch at a time | 2.3 | 7.9 |
| Synced, with batches queued at the disk | 1.9 | 5.9 |
| No answer waits for a sync | 1.2 | 4.8 |

That is a real gain, but it leaves the p99 at six times the floor, and a safe design would have less of it. Such a
design would also have to tell each session which grants a power loss took, which released clients cannot hear, or else end
every session of the cluster when one shard loses all its members. The decision stands.
