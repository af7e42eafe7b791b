# Half-dealt logs passed for whole, and saved objects were not found

Found by a model tester, on real hosts of 0.5.0.

**How it showed.** One host of three was killed during a change of `--loops`, and its old logs were then deleted. It started without a word. Once it led the shard that it had been dealing, about 130 of 400 saved objects were `NOT_FOUND`.

**Cause.** `Logs.in` read `store.loops` only to choose between two sets of logs, and took a lone set for whole. Nothing in that set said otherwise: a copy begins with its source's metadata and committed position.

**Fix.** `store.loops` decides whenever it can be read. And each new log has a file `mark-dealing` from before its first byte until all have synced, so the set speaks for itself if `store.loops` is lost too.
A host refuses to start if the set that it would open is missing or unfinished. It deletes nothing, and names both ways out: put the files back, or start with an empty folder.

| Other ways | Why not |
|---|---|
| Drop the lone set and note a loss, as the tester suggested | It may be the last copy of a class with one replica |
| Give each copy a gap until it ends | The store would have to read the shards' metadata. And replicas whose copies had not begun would be missing with no note of a loss |
| Delete the marks after `store.loops` is written | A mark would then have to be overlooked whenever `store.loops` names its set, also if that file was copied back |

The first version refused a drained host after a deal that had succeeded: logs that get no replica had no files. So each new log now also gets an empty high-water file.
In 0.5.0 such a host went on with its old logs, which the deal had just marked as retired, so it took its folder for one that was put back. If it is upgraded in that state it is refused, as a model tester saw: the same files are left when 0.5.0 is killed in a deal and its old logs are deleted. The refusal names the way out for that case, which is to delete `store.loops`.

**A lead beside it.** A folder that was copied back is told by its files' times, which the host looks at only after the deal. A deal replaces `store.loops`, may write the old log's last page again, and dooms the old files. So it can remove that evidence.
That was read, and not shown to give a wrong answer. Such a folder now keeps its count until its host has been admitted, as one with a torn log does.

**Cost.** Two more rounds of syncs in each deal. A folder that was moved by copying needs one more restart to change its loops. 0.5.0 opens the same folders, and deletes the marks with their set.

**Tests.** `RedealTest.halfDealtLogsAreRefusedAndKeptOnceTheOldOnesAreGone`, `logsAreRefusedIfTheCountNamesOthers` and `logsThatHoldNoReplicaAreDealtToo`; `RedealingTest`.
