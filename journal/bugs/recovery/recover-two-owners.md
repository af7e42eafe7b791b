# After a rebuild from a rack that had been away, one object had two owners

**Found by** one of the core, configuration and follow-up testers, all models.

**How it showed.** One rack of three was down while an object moved to another cluster, a second was deleted and a third granted. The
other two racks were lost, and the cluster was rebuilt from the first. The moved object was granted again at home, and both owners
saved. The deleted one was back, and an epoch was given twice.

**Cause.** Moves, deletes and grants committed on two members. The survivor had never heard of those terms, and its disk had reached
the last term that it knew of, so it passed for current.

**No survivor can tell.** Cut one rack off. In one run the others die at once, and in another they work for a minute first. That
rack's disks and memory are the same in both. So every rebuild must assume the second.

**Fix.** `layout.Aftermath` and `move.Verification` have the whole of it.

- Every whole record, tombstones and standbys' copies included, needs the full number of replicas. What is left to forget is
  grants, releases and departures, and other seats can tell of a departure.
- The rebuild is a configuration change, made before any shard opens. The cluster takes a new seat, so each record passes through
  an heir, which asks every other seat first. The asking is done outside the record's turn, and shows other doubted records as they
  lie, so two such seats cannot wait for each other. Nothing unverified is ever stored under a present key, so listings, backups and
  restores need no new flag.
- The change begins an era, which stops a forgotten move from ending late.

**Not taken.** Moves on the full number of replicas: one reboot would then stop activations from abroad. A flag on each inherited
record, verified later: every reader would have had to honour it. Treating the rebuilt cluster as a member that is gone: a group of two
would have lost `survive: cluster` objects that the survivor had.

**Wrong at first.**

- Pointers and blanks were believed, since whole records are on every replica. But one whose commit was cut short is not, and can be
  granted and sent on from two racks. The seeds found an empty mint lost that way. Both are doubted, and a repeat is told of a creation only once it is secure.
- Every verified record took the new era's generation. The history checker excuses a loss across eras, so that weakened the check.
  One generation more is enough unless older copies are kept.
- A survivor that was back, but had yet to copy what it had missed, made its shards lost. Terms that were short of members are marked in a shard's
  history, and a gap that lies in those alone is done without. Nor does the horizon rise in such a term.
- A directory shard that no survivor had was listed as lost, though it had just been given up. All are emptied.

**Cost.** Deletes, and the handover of pointers, wait while a shard is short of a replica. After a rebuild nothing is granted for one
lease, nor until the rules can be met again, nor while a cluster that the object may have left for is dark. Each object is surveyed once. One era.
New optional fields, and a new state machine that needs 0.3.1 on the survivors.

**Left, and [fixed later](../commands/unknown-write-shown-short.md).** A write that is cut short as the rack leaves commits on the other two, and a grant may show it. A rebuild undoes it.
Dropping such a write needs a primary that knows it was never acknowledged, which a new one does not; securing every grant would stop
activations while a rack is down. `RebuildTest.aStateThatAGrantShowedStays` was expected to fail, and the seeds left such objects out.

**Tests.** `RebuildTest`, with planted bugs for its rules. The `disaster` seeds keep the survivors away first, after kills, pauses and cuts. Of 230 such seeds none fails; with the heir
believing what it finds, one of 30 gives an epoch twice.
