# After a rebuild, objects that were minted elsewhere still waited for replacements

**Found by** the tester of [the fix that grants from the last rack](../recovery/rebuild-needs-replacements.md), a model, on real hosts.

**Cause.** A search for a minted id begins at its first home. Nothing is fetched from another cluster while the shard cannot save, so the pointer that leads back was never asked for.

**Fix.** In that state the search begins at the shard's own record from before the rebuild, if that holds the object. It is checked like any other before it is granted.

**Cost.** None.

**Test.** `RebuildTest.soAreThoseThatWereMintedInAnotherCluster`, which failed before.
