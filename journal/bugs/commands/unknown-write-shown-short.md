# A grant showed a write that was on two racks, and their loss undid it

Also known as `rebuild-undoes-shown-write`. **Found by** the follow-up tester, a model, and by the simulator's `disaster` seeds.

**How it showed.** One rack of three went silent under a write. The write committed on the other two and was answered `UNKNOWN`. A grant
showed it. The two racks were destroyed, and the cluster that was rebuilt from the third served the state from before.

**Cause.** A short-handed term commits its starting tail, and nothing remembered which records those were.

**Fix.** Such a term lists the whole records of its tail (`ShortRecords`). The list is in each member's metadata and in each later
term's start, until the shard has settled. `Custody.secureIfShort` commits a listed record again in full before any claim, look-up or read, or refuses.

A backup that takes over cannot tell an acknowledged write from one that its dead primary never synced, as both are in its tail. Listing
both would refuse objects that were saved up to 2 s before a host died. So the primary now tells its backups of a whole record's commit before it acknowledges it.

**Not taken.**

| Idea | Why not |
|---|---|
| Secure every grant | No activation would succeed while a rack is away |
| Send the notice of the commit, and not wait for it | Under load a notice waits behind other batches, so a kill would still catch acknowledged writes |
| The primary syncs before it sends | It needs no more messages, but every write would wait for two syncs in turn |
| Undo the write when the term starts | A restarted member does not know whether it was acknowledged |

**A wrong turn.** The notices are answered with no sync, and the judge of health compared them with answers that wait for one. Healthy hosts were then set
aside in `BusyClusterTest` and `SlowReplicasTest`. Reads have always been answered in the same way. Only answers that sync are evidence now.

**Cost.** One more round trip inside the cluster for each write, creation, arrival and delete. An object with such a write cannot be read or activated while its shard
is short-handed. If all members restart and one stays away, that holds for [each shard's last acknowledged writes](../placement/restarts-withhold-last-writes.md) too: commits are not synced. A host that is slow is not found under a load of reads alone.

**Tests.** `ShortArrivalTest`'s last three, `RebuildTest.aStateThatAGrantShowedStays`, and the `disaster` seeds, which now leave no object out.
