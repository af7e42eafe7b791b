# After a clock jumps ahead and back, the feed withholds moved objects' changes

**Fixed in 0.5.0,** by the first and last designs below: [history goes by position](../../history-by-position.md). **Found by** a model tester, who tried to break [the fix for clocks that are set back](clock-step-misorders-feed.md). c684bcc3, from before that fix, has it too. 0.4.0 was not tried.

**How it shows.** Six players saved objects in three one-host clusters at random, while the wall clocks took steps of seconds. One clock also ran an hour ahead for 5 s. `history tail` then left saves out, live and with `--once`. It told of open gaps in the two other clusters, whose archiver was well. Nothing is lost: the saves come once the clock has reached the time that it had jumped to.

| On real hosts, one run each | Acknowledged saves | Not given |
|---|---|---|
| With the jump, live or `--once` | 8,400 | 856 |
| The same archive, read by c684bcc3 | 8,400 | 852 live, 827 with `--once` |
| With the jump, and then all clocks set past it | 1,325 | 0 |
| Only the steps of seconds, `--once` | 5,650 | 0 |

In the first run the live tail also gave 43 saves out of order. A gap allows that, and so does the bug of clocks that are set back.

**Cause,** by reading and from made-up files. After a move, `Tail.awaitsCluster` holds a change back until the previous cluster's `throughMs` has passed the stamp of the change before it. The object's later changes wait behind it. `FeedCursors` never lowers `throughMs`, so after the step back it stands at the last pull before that step. A save that was stamped after that pull, and still in the future, is not passed until the clock gets there again.

The tail stops waiting for a cluster that is 30 s behind the foremost. But the one that jumped is the foremost. The others count as behind for that hour, so their gaps are told and nothing waits for them.

| Design | What it needs |
|---|---|
| A change names the feed and serial of the one before it | The exact fix, for both bugs. A new field in stamps, a new column, and a rule for feeds that have ended |
| A change goes on once the tail has given the one whose stamp it names | The tail would have to remember the changes that are stamped past their cluster's `throughMs`, across restarts too. The false gaps would stay |
| `throughMs` falls with the clock | Moments, gaps and the order in which files are read rely on its never falling |

**Test.** `FeedOrderTest.aMovedObjectsChangesGoOnAfterAClockJumpsAheadAndBack`.
