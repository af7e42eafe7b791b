# Disks that take over a second to sync stopped every save

**Found by** the tester of the write path's fixes, a model, with every disk slowed and 32 writers. At 700 ms some saves ended `UNKNOWN`. At 1.2 s none succeeded, where all do on 0.3.0.

**Cause.** With the [second mark](bug-K2-last-write-past-parity.md) and [vouching](bug-rebuild-revives-dropped-write.md) a save takes four to six sync times, where 0.3.0 took two. Four limits each timed several syncs as one:

| Limit | What it did | Now |
|---|---|---|
| No commit for 4 s | Ended the shard's handle, which callers saw as a change of primary | Only if the term is not open, or a member's disk has finished no write for 3 s |
| No answer from a backup for 2 s | Had it excluded as stuck | A backup says how long its disk has been over its present write (`StillSyncing`), and only that counts |
| A client's attempt, 5 s | The repeat was committed again, and so timed out in turn | A repeat of a record that is on all its replicas is only confirmed |
| A standby's copy, 2 s | The holder sent it again under a new number, with the same result | It keeps its number, and the standby only confirms what it has |

**A wrong guess.** Counting vouches as progress was tried alone, and taken back as it saved next to nothing. The other three limits were still in the way.

Saves that succeeded of 96 small ones, ten a second, in the simulator with seed 1. There a sync takes from half to twice the time given.

| Slow disks | Sync | 0.3.0 | Before | Now |
|---|---|---|---|---|
| One of 3 | 1.2 s | 95 | 0 | 96 |
| All 3 | 0.7 s | 39 | 20 | 72 |
| All 3 | 1.2 s | 60 | 0 | 96 |
| All 3 of the standby | 0.4 s | 96 | 19 | 96 |
| All 3 of the standby | 1.2 s | 28 | 0 | 96 |
| All 5 | 0.7 s | 96 | 14 | 72 |
| All 5 | 1.2 s | 95 | 0 | 33 |

With one disk of three at 0.7 s, shards stalled six times before, and never on 0.3.0 or now.

**What is left.** A save still takes about three times as long as in 0.3.0, and a client gives up after 15 s. Where every disk is slow, some hosts are also set aside at random.
The rows for 5 hosts, and for 3 at 0.7 s, had such verdicts, and stalls. Presumably the new terms wait for the controller's slow disks.

**Cost.** Four small messages a second to each primary from a backup whose disk is that slow. Older hosts pass them over, and send none.

**Test.** `SlowReplicasTest.savesGoOnThoughEverySyncTakesOverASecond`.
