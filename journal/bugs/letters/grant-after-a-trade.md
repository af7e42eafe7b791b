# A grant said `created` of an object that held a sword

**Found by** a model tester, on real hosts of 0.4.0.

**How it showed.** A new object's first write was a later part of an atomic write. Its session claimed it again at once, and the grant had version 1, the sword and `created`. A withdrawn claim showed version 0.

**Cause.** The grant was described while the part was only prepared. `Saves.unwrap` then settled it, and patched the version and the state alone. It did not settle for a withdrawal.

**Fix.** `Grants.withContents` says all that a grant says of a version, and `unwrap` calls it on the settled record, for every claim. Any new version clears `created` in the head.
Clearing the flag in `unwrap` would have been one more patch. A withdrawal now waits for the part, as a claim does.

**Test.** `AtomicWriteTest.aGrantOfANewObjectWithAPreparedPartShowsItWritten`.
