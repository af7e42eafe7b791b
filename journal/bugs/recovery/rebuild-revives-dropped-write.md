# A rebuild made writes and deletes that a grant had shown as not made

**Found by** the core tester, a model.

**How it showed.** One host of three was cut off with owners' writes and deletes in its log, and died. They ended `UNKNOWN`, and the next owners were granted
the earlier state. The other two were lost. After the rebuild, 9 of 48 objects were `NOT_FOUND` and 5 had the dropped write.

**Cause.** The survivor committed its whole tail. It had to: commits were not synced, so its disk looked the same if all three had the write and it was
acknowledged, and if only it had.

**Fix.** Once every member has synced a whole record, the primary *vouches* for it: each member syncs `unvouched_from`, a position past it. Only then does it commit.
A rebuild's primary cuts its tail at the first whole record that nobody vouched for. A record so has three stages, and the absent member is at most one from the others:

| The other two | Show | The survivor has at least, and at most | So it |
|---|---|---|---|
| Lack it | The earlier state | Nothing; the record | Drops it |
| Have it in their tails | Nothing: it is a [short record](../commands/unknown-write-shown-short.md) | Nothing; the word | May do either |
| Know that it committed | The record | The word | Keeps it |

**Not taken.**

| Idea | Why not |
|---|---|
| Sync the notice of the commit, and add no round | A backup that had the notice would show the record while the third had yet to sync its own, and would drop it |
| A short-handed term shows nothing that an absent member may have changed | That is every owned object and every new name |
| Refuse the tail's records after a rebuild | Each shard's last acknowledged writes are among them, and an operator can tell no better |
| Only a former primary drops its tail | A backup can be the only one with a record too, if its primary restarted. The test has both |
| Tell the other clusters where each short-handed term began | A group of one has none |

**What it broke at first.** The word's write overwrote the parity of the record before it, so it now carries that on. It follows an answer at once, when a starved host is
sure to be running, and so cleared sick hosts: it is no evidence now. And a slow disk's line is stood in twice, so a host sheds calls at half the wait.

**Cost.** A write, creation, arrival, delete or standby's copy in a class of three or more replicas waits for one more sync on its backups, and one more round trip. In a row that is two
syncs and three round trips. The primary's second sync runs beside its [second mark](../../../core/src/main/java/io/tenure/core/store/package-info.java). A grant that is behind such a record in its shard waits with it.
Records from before every host of the cluster ran 0.3.1 are kept as they were.

**Tests.** `RebuildTest.aWriteOrDeleteThatAGrantShowedAsNotMadeStaysSo`.
