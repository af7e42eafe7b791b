# An erasure skipped a retired cluster once its name was used again

**Found by** a model tester, on real hosts of 0.5.0. The command said "erased from 3 hosts" of four, and the fourth ran on with the state.

**Cause.** It took its clusters from the status, which leaves out one that is replaced and needless, and it found their hosts by name. Before the handover had ended, the status showed the new cluster's hosts under both entries.

**Fix.** `KnownCluster` lists every cluster that the group has had or heard of, by id, and `GET /v1/clusters` adds their hosts. An answer from another cluster at the same address does not count. The status notes a needless namesake that still runs.

**Cost.** An erasure now waits for a replaced cluster that is long gone, names it, and needs `--switched-off` for it. It needs a host of 0.5.1 to talk to.

**Not changed.** An archiver follows one cluster of a name, the last that joined, since its files go by name. By reading, what an earlier one had yet to archive stays a gap, of which readers are told.

**Test.** `NamesakeErasureTest`.
