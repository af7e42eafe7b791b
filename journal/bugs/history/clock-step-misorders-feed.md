# After the clocks are set back, the feed gives a moving object's changes out of order

**Fixed in 0.5.0,** where [history goes by position](../../history-by-position.md) in place of the first fix below. **Found by** a model tester, whose record of requests had hosts restart with other wrong clocks. 0.4.0 has it too.

**How it shows.** Two clusters' wall clocks stepped back 10 s, and Ann was saved in each in turn. `history tail --once` gave versions 1 to 7, 9, 11 … 19, 8, 10 … 20, and told of no gap. A consumer that follows `order` drops the even ones for good. The hosts' data and the archive's files are sound.

**Cause.** After a move, `Tail` holds a change back until the previous cluster has been read past the time of the change before it. A file's `throughMs` never falls, but stamps are the bare wall clock. After a step back they lie below a time that has been read past, so nothing waits.

**Fix, for changes that are stored.** `Tail` first looks at each unread file's earliest stamp. If that is below the time that the file goes on from, it notes each object's first such change. A later change of that object, from another series, waits until the file has been read. All listed files are read in the same pass, so this holds nothing for good, and no format changes. A class in several clusters pays one more read of each file's footer. A file with such stamps is read twice, and a row without its state is kept in memory for each of their objects.

**What remained.** A tail can read a change before the one before it has been stored at all. Then only the time says whether to wait. By reading, a restore's and a new era's waits compare two clusters' clocks too.

| On real hosts, clocks set back 10 s, one run each | Result |
|---|---|
| `--once` afterwards | In order |
| The same, of an archive that 0.4.0 wrote | In order, and whole |
| Live, one archiver | In order, which nothing ensures |
| Live, one archiver storing every 3 s and the other every 1 s | 3 of 20 saves out of order |
| The same with no step | In order |

| Design for the rest | Why not in 0.4.1 |
|---|---|
| A change names the feed and serial of the one before it | The exact fix. It needs a new field in stamps and a new column, and a rule for feeds that have ended |
| No stamp falls below a `throughMs` that was given out | The floor must outlast a failover. Every moved object's changes would wait until the clocks had caught up, however long, with no gap told |
| The tail waits until it has seen the change before | It would have to remember every object, across restarts too |
| The archiver tells of a gap | It orders nothing, takes a base and refuses moments |

**Tests.** `SoundnessTest.changesStayInOrderAfterTheClocksAreSetBack` failed before the fix. `FeedOrderTest.aChangeWaitsForOneThatIsNotStoredYet…` has the rest.
