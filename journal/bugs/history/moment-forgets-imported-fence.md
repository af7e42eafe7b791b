# A moment lacked the fence that an import had raised

**Found by** a model tester, on real hosts, in [the fix for imports of deleted names](../backups/deleted-names-in-imports.md).

**How it showed.** An import fenced an old post in a live copy of a deleted object. After a restore of a later moment, the copy took that post.

**Cause.** The fence was raised with no entry in the feed.

**Fix.** It is a step, like any other change to an envelope alone.

The first fix left tombstones out, as their line is the deletion of nothing. A moment that was restored in another group then lacked their fences, so they are steps too. Three kinds need care:

| Tombstone | What is done |
|---|---|
| Imported | It was known by having no stamp. Its stamp may now have the feed's entry, and nothing else |
| Erased | It takes the next generation. The archive hides the erased ones, and a hidden step would be a hole before the name's next object |
| `LOST` | It gets no line, which would make it deleted in a moment. Its next object takes no old post in any case |

**Cost.** One `transfer` line for each such name.

**Tests.** `FeedTest.aFenceThatAnImportRaises…`, `soIsOneOnADeletedName`, and `ImportedFenceTest`.
