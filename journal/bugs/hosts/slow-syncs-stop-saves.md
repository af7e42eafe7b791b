# Disks that take over a second to sync stopped every save

**Found by** the tester of the write path's fixes, a model, with every disk slowed and 32 writers. At 700 ms some saves ended `UNKNOWN`. At 1.2 s none succeeded, where all do on 0.3.0.

**Cause.** With the [second mark](../storage/K2-last-write-past-parity.md) and [vouching](../recovery/rebuild-revives-dropped-write.md) a save takes four to six sync times, where 0.3.0 took two. Four limits each timed several syncs as one:

| Limit | What it did | Now |
|---|---|---|
| No commit for 4 s | Ended the shard's handle, which callers saw as a change of primary | Only if the term is not open, or a member's disk has finished no write for 3 s |
| No answer from a backup for 2 s | Had it excluded as stuck | A backup says how long its disk has been over its present write (`StillSyncing`), and only that counts |
| A client's attempt, 5 s | The repeat was committed again, and so timed out in turn | A repeat of a record that is on all its replicas is only confirmed |
| A standby's copy, 2 s | The holder sent it again under a new number, with the same result | It keeps its number, and the standby only confirms what it has |

**A wrong guess.** Counting vouches as progress was tried alone, and taken back as it saved next to nothing. The other three limits were still in the way.

Saves that succeeded of 96 small ones, ten a second, in the simulator with seed 1. There a sync takes from half to twice the time given.

| Slow disks | Sync | 0.3.0 | Before | With those four |
|---|---|---|---|---|
| One of 3 | 1.2 s | 95 | 0 | 96 |
| All 3 | 0.7 s | 39 | 20 | 72 |
| All 3 | 1.2 s | 60 | 0 | 96 |
| All 3 of the standby | 0.4 s | 96 | 19 | 96 |
| All 3 of the standby | 1.2 s | 28 | 0 | 96 |
| All 5 | 0.7 s | 96 | 14 | 72 |
| All 5 | 1.2 s | 95 | 0 | 33 |

With one disk of three at 0.7 s, shards stalled six times before, and never on 0.3.0 or now.

**A fifth cause: verdicts at random.** In the rows for 5 hosts, and for 3 at 0.7 s, hosts were set aside. A primary compared the peers that it had just asked with others that it had last timed
before the disks slowed: "1291 ms, where others take 2 ms". The controller then had to write to its slow disks, its leader lost office, and all hosts lost their leases for seconds.
The guess that the second sync caused these verdicts was wrong: 0.3.0 gives two or three as well, but its shorter saves mostly outlast them.

A primary now also compares a peer with its own disk, which is given the same entries. And a peer that says it is syncing is called quiet only if it is late enough to be slow.
Doing this for quiet peers alone still left a `slow` verdict in 2 runs of 12.

| Saved of 96, all 5 disks slow | 0.3.0, seeds 1 to 3 | Before, seed 1 of a later commit | Now, seeds 1 to 8 |
|---|---|---|---|
| 0.7 s | 61, 87, 96 | 61 | 96, with no verdict |
| 1.2 s | 81, 90, 86 | 51 | 96, with no verdict |

**What is left.** A save still takes about three times as long as in 0.3.0, and a client gives up after 15 s. The controller is no better on such disks, if something else makes it write.

**Cost.** Four small messages a second to each primary from a backup whose disk is that slow. Older hosts pass them over, and send none.
A primary whose own disk is slow is a lenient witness for as long, and up to 5 s more towards a peer that is syncing.

**Test.** `SlowReplicasTest.savesGoOnThoughEverySyncTakesOverASecond` and `norIsAnyHostSetAsideForADiskAsSlowAsTheRest`.
`SlowDiskCostTest` pins what is left: a lone save on three hosts waits for 4.2 mean sync times, where the same run on 0.3.0 gives 1.6.
