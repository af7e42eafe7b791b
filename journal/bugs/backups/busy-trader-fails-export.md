# One busy trader failed a whole export

**Found by** a model tester, on real hosts. With objects in one atomic write after another, `export` and `status --objects` exited 1 in a healthy group.

**Cause.** An object with a prepared part was looked up nine times, and refused whenever it had one.

**Fix.** A listing gets the object as it was before that part. The write has not been acknowledged yet, and an export may catch a trade half done. `object show` still refuses. It needs 0.4.1 on every host, since 0.4.0 acknowledges sooner.

**Not taken.** Waiting for the part, as a look does, still fails on one that is stuck. Exporting the part would make the object `LOST` in an import whose decider's line was read later.

**Test.** `AtomicWriteTest.aListingHasAnObject…`.
