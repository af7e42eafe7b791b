# A last write that was damaged past parity on every member was silently undone

The docs admitted it as a limit, and a tester, a model, showed it on real hosts: two sectors of an acknowledged save were zeroed on three members, and the older state was granted.

**Cause.** After one sync, sectors that were lost look just like sectors that never arrived. [An earlier entry](../../store-damage.md) turned down a mark after every write for its cost.

**Fix.** That mark is now written, and synced, before any member answers. So it holds when the power fails too. Damage below it costs the record or the replica, and is never a tear.

**A first version** always wrote the mark after the log's sync. That doubled a slow disk's answers, and `SickHostsTest` missed a limit. A mark
can carry up to 8 KiB that have yet to sync, and is then true whether or not the log's write lands. So small writes and their marks go side by side, and
damage to such a write is mended. Release 0.3.0 would believe such a mark without its copy, so these have a tag that it passes over.

**Cost.**

| | Before | Now |
|---|---|---|
| Syncs for each batch that is waited for, on each member | 1; 2 with one replica | 2, or fewer as batches share a mark |
| In a row, with up to 8 KiB unsynced | 1; 2 with one replica | The slower of 2 |
| In a row, with more, or at a segment's start | 1; 2 with one replica | 2 |
| Bytes to the device for each mark | | 4 to 16 KiB, overwritten in place |
| Log | | Up to 32 bytes a change for roll calls, where over 120 replicas change in a second |
| After the last write | 2 roll calls | Each with a mark |

**Damage to both the write and its mark**, on every member, still rolled it back. A power cut can garble both, as they go side by side, and must need no operator. So no reading of those two can tell.
But a cut cannot garble two marks that are written one after the other. So a primary now counts itself only once the second mark file has followed the first. One damaged mark leaves the other,
and two prove damage: bad bytes at the log's end then cost their record, or the replica. Backups do not wait for a second, since a shard whose disks are in doubt hears every member.

That costs each commit one more sync in a row on its primary, shared among all that wait, and overlapping the round trip to the backups.
`LastWriteTest.norIsItUndoneIfItsMarksAreDamagedToo` fails four of its six cases without it.

**What is left.** A last write that is [zeroed from a frame's first byte](last-write-gone-without-trace.md), with both marks destroyed too, leaves a log that looks whole. That has an entry of its own.

**Tests.** `shard.BadBlockTest`, `DamagedStateTest.aLastWriteThatIsDamagedOnEveryMemberCostsItsRecord`, and `LogEndTest.aSmallWriteAndItsMark…`.

The audit's part `sectors` does the damage on real hosts.
