# After its class was protected, an object that traded could not be saved for 10 s

**Found by** a model tester, on real hosts of 0.4.0.

**How it showed.** Two objects traded 1.5 s after their class went from `survive: rack` to `cluster`. The second one's saves were `UNAVAILABLE` for a whole lease, and posts to any held object were `UNKNOWN`.

**Cause.** Until an owner must know of the change, its record is kept from the standbys. `SeatRecord.listFor` let the owner's calls commit in the old list meanwhile, and refused the steps that hosts make for it.

**Fix.** Steps commit in the old list too. In that time they are as safe as the owner's own writes, and the sweep protects both afterwards.

**Test.** `AtomicWriteTest.tradesAndPostsGoOnWhileTheirClassBecomesProtected`.
