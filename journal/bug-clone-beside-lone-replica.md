# A clone and its original both saved a class with one replica

**Found by** the core tester, a model, twice of two on real hosts. Release 0.3.0 has it too.

**How it showed.** A host hung and was cut off, and a copy of its disk was started at another address. The copy took a release, a new grant and a save.
The original then woke, acknowledged another save under the released epoch, and answered reads with the older state.

**Cause.** A second process was admitted after 1.1 host leases of silence, but a host saves for a session's length past its lease. Backups fence a replaced primary, and a lone one has none.

**Fix.** If the silent host is the only member of any shard's open term, the leader outwaits both spans.

**Left.** A copy that takes over the original's very address is admitted at once, like any restart. The original must then still be reached by game servers, over connections from before.
Telling the two apart needs a mark of the machine's boot, which was not built.

**Cost.** Such a host returns at a new address after 16.5 s, not 5.5, unless its old one is known to be free.

**Test.** `CloneTest`, which failed without the fix.
