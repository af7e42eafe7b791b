# A cluster's return made the moments of its absence unbuildable

**Found by** a model tester, on real hosts. Release 0.4.0 has it too.

**How it showed.** A cluster was retired and switched off, and the group restored. Once that cluster was added again, a moment that had been built before was refused.

**Cause.** It had missed an era, which is a gap. A gap began where the cluster's files ended, at its retirement.

**Fix.** After a stored end, a gap begins at the last time at which no joined cluster's files know of the new seat.

**Not taken.** The configuration's time is that of its last change, which may be long after the return. And it is by another clock.

**Cost.** The archiver reads a few footers when a cluster returns. Gaps that are stored already stay.

**Test.** `ReturnTest`.
