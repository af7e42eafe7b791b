# A moment lacked the fence that an import had raised

**Found by** a model tester, on real hosts, in [the fix for imports of deleted names](bug-deleted-names-in-imports.md).

**How it showed.** An import fenced an old post in a live copy of a deleted object. After a restore of a later moment, the copy took that post.

**Cause.** The fence was raised with no entry in the feed.

**Fix.** It is a step, like any other change to an envelope alone.

**What is left.** An import's fence on a tombstone reaches the archive only with the next base, as a line for it would be the deletion of nothing. A restore into the same group keeps such a fence.

**Cost.** One `transfer` line for each such object.

**Tests.** `FeedTest.aFenceThatAnImportRaises…`, and `soIsOneOnADeletedName`, which is expected to fail.
