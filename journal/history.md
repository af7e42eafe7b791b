# History

## The problem

Support asks what a player had yesterday, and who changed it. Tenure could not say. A bad deploy could be undone only to the last backup, and a deleted state stayed on the disks.
The store keeps only a record's last change, so there is no log to tail. [The manual](../docs/history.md) says what was built.

## Keeping a change until it is archived

| Design | Costs | Verdict |
|---|---|---|
| Log every change twice | Half the write bandwidth, as FoundationDB's first backup did | Not built |
| Keep changes in the primary's memory | Nothing on disk, but every failover is a gap, and a heap holds seconds | Not built |
| Keep them in every replica's memory | A restart of the cluster is a gap, and replication must learn of it | Not built |
| **The record is its own entry, and is copied only if it is replaced first** | Nothing for a game that saves every 30 s | Built |
| The same, with the copy pointing at the old body | The store must count references | The next step for busy objects |

The list of unarchived changes is only a cache of the heads. When memory is short it is cut off, and a scan finds the rest, so only the copies have a bound that makes a gap.

Moves and handovers are not in the feed: a retirement would have sent every object to the archive again. The stamp travels instead, and names the cluster and time of the change before it.
That gives order across clusters with no state for each object. A reader held a change back until it had read its former cluster past that time, and [now goes by position](history-by-position.md).

## What it costs

The goal was 10% of the main job, and **it is missed**. Three hosts on six cores, under a load average of 60 to 120 from other work; one run of 15 s each, so differences under a fifth are noise.

| Hosts' CPU for each write, µs | Without | With | Copied |
|---|---|---|---|
| Standard workload, a file each second | 306, 263 | 326 | 56% |
| The same, a file each 200 ms | | 295 | 41%. The archiver's own cost rose from 28 to 78 µs |
| Cycles; answers of 2 MiB, and 15% of a busy thread | 78 | 117 | 86% |
| Answers of 16 MiB, and 25% | 58 | 118, then 95 | 33%, then 100% |
| Pulling while a file is stored, and 40% | 54 | 103, then 74 | 21%, then 10% |

The first figure of each pair includes compiling. The cycles rewrite an object every 5 s, so none should have been copied. But a feed that falls behind has every change copied, which keeps it behind.
Larger answers alone did not help. A host gives background work a share of each moment, and most moments went unused while the archiver wrote its file.

One later run of `bench/run --quick --only history`, as overloaded, was much worse: 10,100 cycles a second against 26,300, and on the standard workload a p99 of 467 ms against 72, with the archiver taking a whole core.
The run with a file each 200 ms had a p99 of 471 ms too. Neither is traced. The archive shared the hosts' disk, so its syncs are one suspect, and the feed's 40% of the thread another. No run was on a quiet machine.

What is left is the archiver as a fourth reader of each change. In a profile of the second row of cycles, as shares of a host's Java samples without history, reading changes back took 13%, copying them 10%, and the check before each save 5%.
Handing the feed the bytes that the save had in hand would remove most of the first and last.

### A second look

The machine's load was 60 to 200. Shares of a profile bear that better than rates do.

| Share of a host's samples | Standard workload | Cycles |
|---|---|---|
| Reading changes back, with two reads of the log for each | 1.8% | 5.8% |
| Before each save: reading the old head, and listing the change | 0.9% | 4.6% |
| Copying replaced changes, without their replication | 1.9% | Under 0.4% |
| Pulls and their confirmations | 0.7% | 0.4% |
| The stamp | 0.6% | 0.9% |

In a class without history the stamp took 0.2%, and the sampling for `tenure top` 0.2%. That leaves out the stamp's bytes in each head.

So the feed's own code costs 6 to 12%. Yet `bench/run` gave 14,500 cycles a second against 30,600, with the hosts on 2.1 cores against 2.8: they were waiting.
**For what is not shown.** The disk was the first guess, but a pair of runs on tmpfs gave 7,900 against 17,700. In both pairs the archiver shared busy cores with the load's generator.
In that run the archiver took 50 µs a change, with its compiling and merging. Two thirds of its profile is writing Parquet, and a fifth of the whole is compression.

| Change | Gain by itself |
|---|---|
| `history show` with only the first compiler, and no huge pages | 4.0 to 2.4 s of processor time, and 2.2 to 1.7 s in all, on 2 GB. `tenure --version` took 1.9 and 1.1 s beside it |
| Skipping through the other columns only once an id matches; not kept | None |
| A class archive of its own for `history show`; not kept | 1.9 to 1.3 s of user time, but it is a second cache to make |
| Listing a change with one search of the tree, and not three | The other two were 1.4% of a host's samples in cycles |
| Syncing a folder's files every 4 MiB, as a backup does | Not measured by itself |

With these and other changes, a second run gave 21,100 cycles a second against 25,400, at 112 µs of the hosts' time against 107, and 22 µs of the archiver's.
On the standard workload the p99 was 87 ms against 23, and the archiver took a whole core. It may have been merging the cycles' files; that is not traced.

## Parquet without DuckDB

DuckDB is 80 MB, and reads S3 only through an extension that it downloads. Apache's Parquet library reads any range that it is given, and `parquet-floor` stands in for Hadoop.
Every file is sorted by id, so merging files and building a moment are one merge of sorted streams. DuckDB read 1.7 million rows of such an archive unaided.

An archiver has no lease. It creates file N+1 only if that is absent, and whoever loses stands by. It opens no port either: a host holds the console's question until an archiver collects it.

## A moment

Hybrid clocks on every step of a transfer would make any time a consistent cut, but one clock that is a year ahead would spread to the whole group. So the cut is mended offline, in `Causes`.
`CausesTest` cuts real feeds at 3,000 random places. More than a tenth split a transfer as they are, and none once mended.

## Erased objects came back

A restore went by the erased name's tombstone. But a minted id's tombstone is forgotten, and another group has none, so a backup from outside the archive brought those objects back.

| Who tells a restore | Verdict |
|---|---|
| A tombstone that is kept for ever | Says nothing to another group, and is lost with its cluster |
| The configuration, of every erased id | Every host holds it, so it must not grow with the players |
| The archive's list, asked for if a class has history | Misses a class without history, and takes a new group's empty archive for the right one |
| The list, asked for by every restore into another group | Stops each script for disasters that was written for 0.3 |
| **The list, with the archive's id in the configuration and in each backup** | Built. Another group's backup with history needs that group's archive in any case |

A name can be used again after its erasure, and that object must be restored. The backup's time cannot decide it, since a cut precedes its time stamp.
So each object carries the time of its name's last erasure as a mark, and the list has the mark of the one that was erased. A time is used only to believe backups from over a day later, since the mark can be lost with a cluster.
That day of grace at first left objects out silently. A tester made a name anew in a restored group, and after an abandonment, where it had no mark. The next day's restore dropped it, which is a loss.
Marking every new object with its time was rejected, since all backups would need envelopes. Now such a restore is refused, with the object's name and the way out.
A reader found the mirror case: a name that was erased again after its mark was lost came back. So the mark and the clocks must now agree.
The tester also found that erasing failed for any object with an envelope, so also when repeated: it asked for the state in the form that is reserved for 0.3.1's export.

What no restore can know is that a backup with no history, from before any erasure, needs a list in another group. `ErasureTest` has the rest.

## Safe to switch off

A retired cluster was called safe once its objects were handed over, and its unarchived changes became a gap.

| Design | Verdict |
|---|---|
| Finish the handover only after the feed | A dead archiver would then hold up restores, and leave objects to be stranded |
| Ask the cluster at each `status` | It would be called safe whenever it did not answer, or never once it was off |
| **A flag on its card, which archivers clear** | Built. Cards are gossiped and saved. Archivers pull from every host, so the leader hears from them directly |

## What went wrong

| Bug | Found by |
|---|---|
| A new primary's scan missed a change that was under way as it began, or was replaced during it. No gap was named | The seeds' `FEED_IS_WHOLE`, in one of the first ten with history |
| A dark cluster that returned gave a write that its heir had gone on without, as an ordinary one. It is now `unconfirmed` | Comparing 11,462 acknowledged writes with the feed, on real hosts |
