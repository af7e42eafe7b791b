# A restore filled the disks, and the group stayed closed

**Found by** the tester of the operator's tools, a model, twice of two on real hosts, with no fault.

**How it showed.** The backup and the present each fitted the disks, in different objects. The restore closed the group, filled them, and waited for ever. The backup that would have undone it was refused.

**Cause.** Every object is put before any is deleted, so both worlds had to fit at once. And the check that spares an open group the closing was also made of one that was closed.

**Fix.** The first put that has been refused for 5 s starts a sweep that drops every state which is yet to be rewritten. Its tombstones keep their versions, so the outcome is the same.
A restore that replaces an unfinished one skips that check.

**First attempt.** Only `RULES_UNMET` began that sweep. A tester, a model, filled the standbys' disks first, which is told as `UNAVAILABLE`, and the group stayed closed. So it did with `--ids`, for which nothing was dropped.

**Not taken.** Refusing beforehand would need the size of the union, which takes a comparison of every object. Always dropping first would double every restore's writes.

**Left.** It makes room on disks, [not in heaps](restore-fills-heaps.md), as a tombstone is a record too. A backup that is itself too large needs more hosts.

**Cost.** One more write for each object, only in a restore that has had to wait.

**Tests.** `RestoreTest.disksNeedNotHoldTheBackupBesideWhatItReplaces`, and `RestoreLimitsTest.makingRoomHalfWay…`.
