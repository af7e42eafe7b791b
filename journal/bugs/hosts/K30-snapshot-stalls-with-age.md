# Installing the controller's snapshot took longer as the log aged

**Found by** a model that read the library's source ([what it assumes](../../library-assumptions.md)).

**Cause.** MicroRaft clears one slot of its ring for each index that a snapshot skips. For a new voter that is every entry since the cluster was formed, on the host's one thread.

**Fix.** Just before that, `Internals.skipTo` empties a ring that ends before the snapshot, and moves it there.

**Cost.** One use of reflection, which fails at start if the library changes.

**Test.** `RaftMemberTest.aSnapshotIsInstalledHoweverLateItsIndex`, at index 2⁵⁶. It did not end before.
