# A clone and its original both saved a class with one replica

**Found by** the core tester, a model, twice of two on real hosts. Release 0.3.0 has it too.

**How it showed.** A host hung and was cut off, and a copy of its disk was started at another address. The copy took a release, a new grant and a save.
The original then woke, acknowledged another save under the released epoch, and answered reads with the older state.

**Cause.** A second process was admitted after 1.1 host leases of silence, but a host saves for a session's length past its lease. Backups fence a replaced primary, and a lone one has none.

**First attempt.** The leader outwaited both spans for a silent host that had moved. The tester got round it twice: one reset connection made the original count as gone, and a clone at its very address was let in at once.

**Fix.** Only the folder's lock proves that a process has ended. A host tells the leader which lock it has: the file, and the machine's boot. If that is not its predecessor's, and that one was
the only member of any shard's open term, the leader outwaits both spans.

**Left.** A predecessor of an earlier release names no lock, and is treated as before. The copy of a sole voter is [a second cluster](K9-second-cluster.md).

**Cost.** After a reboot or a move to another machine, such a host is admitted only once the leader has not heard it for 16.5 s. A restart of the process alone is as quick as before.

**Test.** `CloneTest`, whose first case failed without the fix. The tester's script passes in all three ways.
