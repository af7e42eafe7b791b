# A retirement stranded the directory without asking for `--strand`

**Found by** the tester of the give-up's fixes, a model, by reading. It was never released.

**How it showed.** A lone cluster gave up a shard of the directory. Two more were added, and it went dark before it had passed the directory on. Its retirement was not refused, though no name could then be created until it returned.

**Cause.** The check asked whether a list's member is removed in this very version. After such a give-up the member is a *keeper*, a seat that is removed in the version that makes it.

**Fix.** It asks whether this version retires the member's cluster (`NextConfiguration.leavesWith`). That covers the earlier seats of a cluster that was rebuilt or gave shards up, too.

**Cost.** None.

**Test.** `DirectoryExposureTest.alsoIfThatClusterOnceGaveUpPartOfIt` failed before.
