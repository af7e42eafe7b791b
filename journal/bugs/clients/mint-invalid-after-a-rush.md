# In a group of one cluster, mints failed as `INVALID` after a busy spell

**Found by** a tester, a model.

**How it showed.** Once thousands of minted objects had been deleted and forgotten, most plain mints failed for a while.

**Cause.** With no standby, `reserve` wrote nothing but answered done. The clients stocked those numbers, and the mark of
forgotten ids passed them.

**Fix.** A reservation is always written, which mends clients of 0.3.0. The present ones [do not
reserve](../standbys/K13-reservations-become-objects.md).

**Cost.** A commit for each reservation.

**Tests.** `MintTest.aReservedNumberCanBeMintedAfterLaterOnesAreForgotten`.
