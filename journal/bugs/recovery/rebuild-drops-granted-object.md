# A rebuild lost objects that had just been granted

**Found by** the tester of the rebuild's fixes, a model, twice of two.

**How it showed.** A primary committed some grants and hung. Its rack-mate joined as substitute, and the other racks were lost before that term opened. After the rebuild,
19 of 64 objects were `NOT_FOUND`, and `create` made them anew, empty. Nothing was refused.

**Cause.** A copy leaves out a record whose key was changed again later. That is sound only while the later change is in the taker's log, and nothing made sure of it.

1. The grants had committed as heads, for which nobody vouches. The substitute got them as whole records of its starting tail, and
   [dropped them as unvouched](rebuild-revives-dropped-write.md). It then copied the positions before them from the old primary, where those keys had moved on. This was new in 0.3.1.
2. Found by reading, then shown in the simulator: a substitute that had been left out of the shard, and had not heard so, went on copying. Pages left out what was granted without it.
   It became complete, and a rebuild from it lost those objects. No tail was cut at all.

**Fix.**

- A term starts with `unvouched_from` at its primary's first whole record that cannot have committed. So no member takes a committed entry for unvouched, in whatever form it was sent.
- A page says what it *rests on*: how far its source had committed, or the pages that the source took. A disk takes it only if its own log, tail included, is the same that far.
  It keeps that position. A rebuild cuts nothing below it, and a new term that does replaces the whole copy.

**Not taken.**

| Idea | Why not |
|---|---|
| Before dropping, commit as far as any surviving disk has | It mends only the first case, and every rebuild would ask every disk |
| Commit the tail on taking a page | A primary's tail commits only through its term |
| A page rests on its source's commit mark, always | A disk that has begun to join has a high mark and a gap below it. It could then fill no rack-mate |

**Wrong guess.** The second case's test passed at first: it cut the substitute off before its copy had been let begin.

**Cost.** Three optional fields. One more small frame for a page, while the source is committing. A disk that was left out copies nothing until it rejoins, and a disk that has committed
on another branch is no source. Pages from a host before 0.3.1 say nothing, and are taken as before.

**Tests.** `PassedOverRecordsTest`: both failed before, with `NOT_FOUND`.
