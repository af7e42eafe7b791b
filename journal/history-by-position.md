# History goes by position

## The problem

`history tail` held a moved object's change back until the former cluster had been read past the *time* of the change before it. Each way for clocks to be wrong then had a bug and a patch:
[a step back](bugs/history/clock-step-misorders-feed.md), [a jump ahead](bugs/history/clock-jump-stalls-feed.md), [a change of parts](bugs/history/tail-after-more-parts.md). The same times said which cluster was behind, and [what a moment holds](bugs/ownership/wall-clocks-decide.md).

## The feed

There are two questions about the change before this one, and no clock need answer either.

| Question | Answer |
|---|---|
| Is it stored yet? | A change names its predecessor's feed and serial, and each series' last footer has the serials that it has reached |
| Has this tail read it? | It names the predecessor's stamp too, and a Parquet footer has each file's least stamp. If every unread file's is greater, it was read. The stamp is only compared with itself, so it may be wrong |

The second rule replaced three, and works for the rows of every release.

The plan, a model's design for 76f23d58, used positions for both, and "until that position is read, or its feed has a gap or has ended". Reading the code broke that in four places:

- Merged files keep no positions, so a tail from the beginning has none to go by.
- A feed that has ended looks like one that has yet to be archived: both are absent from the footer.
- A feed that lapsed never reaches the lost change's serial if its shard then stays quiet.
- A restore, and a change after a move within a gap, have no position to name. "Every feed shows the new era" is not enough either, since an era is seen ahead of a backlog.

So there is one slow path for all of these, the **barrier**. Every 10 s an archiver lists the class's other series, then drains each feed to the end that it had at the next pull, and stores the listing in its footer.
A change in a listed batch was committed before that, and so was everything that preceded it. This took the place of the empty batch that a quiet series stored every 10 s.

| Design | Verdict |
|---|---|
| Barriers alone | No new field or column. But every first change after a move would wait up to 10 s, or 30 s beside a dark cluster, however old the one before it. Listing each second would cost the square of the series in S3 requests. Not built |
| Positions alone | Stalls for good in the cases above. Not built |
| Each stamp keeps a position for every cluster that the object has been in | Exact across gaps, but a head grows with its travels. Not built |
| **Positions, then barriers** | Built |

Which changes follow a gap was first judged by their predecessors' stamps. But a clock that is stepped during the gap dates a lost change outside it. So any change that may be later than the gap now waits for a barrier past it.
The gap with which an archive begins still goes by stamps, or every tail from the beginning would hold a whole merged file in memory.

A cluster is now *behind* by when its archiver last drained it, and not by its hosts' time. Archivers have clocks too, so the tail stops waiting only if its own agrees, and it tells of the gap either way.

**A wrong guess.** The time that a file covers should fall when a clock is put right, or a jump of a year spoils a year of moments. It was first simply let fall. But a tail of 0.4.1 sorts a series' files by it, and by reading would then skip one for good.
So the old key still never falls, and a new one says by how much it is too high.

Real hosts: three clusters of one, whose archivers store every 3 s, 1 s and 0.2 s, with four players who roam at random and a live tail. Clocks were stepped with libfaketime. One run of 12 s for each cell, of 400 to 700 saves.

| Hosts' clocks | 0.4.1: out of order | Never given | False gaps | Now: any of those | Slowest line, before and now |
|---|---|---|---|---|---|
| True | 0 | 0 | 0 | 0 | 3.4 s, 3.6 s |
| All set back 10 s | 178 | 0 | 0 | 0 | 20 s, 3.4 s |
| One a minute behind | 173 | 0 | 1 | 0 | 32 s, 3.4 s |
| One an hour ahead for 5 s | 138 | 52 | 23 | 0 | An hour, 3.3 s |

The first script kept the same four objects throughout, and showed no disorder in 0.4.1 after the step back: each object's last change from before the step held all later ones up. It needed new objects.

**Cost.** The first change after a move has about 20 more bytes in its head, and other saves compare two numbers. An archiver lists the class once in 10 s for each series, and a footer has an entry for each series.
A restore's lines, and a change whose position is unknown, wait for the next barrier. At first so did every change after one in a gap, however old the gap; now a barrier past the gap will do. An object's last state after a gap can wait for two.

## Moments

The plan rounded `--at` down to a base, which is exact, and needed `--by-clock` for anything else. That would have undone up to six hours by default, to guard against an error of milliseconds. So moments stay, and say how wrong they can be.

Each pull brackets the host's clock between its question and its answer, on the archiver's monotonic clock. The skew is the greatest lower bound less the least upper bound. It is taken across neighbouring batches, so a step of every clock at once shows too.

| Estimate | Verdict |
|---|---|
| The middle of the round trip, as in NTP | A host that stalls for 300 ms would look 150 ms wrong, and spoil a good moment |
| Against the archiver's wall clock | An archiver beside a cluster shares its error, and sees none |
| **Only what the brackets prove** | Built. It is short by up to a round trip: 300 ms was measured as 298 on one machine |

An archiver with `--cluster` also reads a host of each other cluster every 2 s, since only one process can compare two clocks. Two stray hosts in different clusters are each compared with the others' ordinary ones, so their own difference can show as half.
A footer keeps spans, and a merge joins only those on the same side of the limit. With one number for a file, one blip would have refused 18 hours of moments.

Where no archiver was watching, as in every file of 0.4.1, the command says that the skew is not known, and builds. Refusing would have broken every script on the day of the upgrade.

**Tests.** `FeedOrderTest`, `ClocksTest`, `FeedPositionsTest` and `SoundnessTest.aMomentIsRefused…`. The older tests of order in `SoundnessTest` now stand for files of 0.4.1.
