# The list of stranded names was empty, and exited 0, once a lone cluster had been rebuilt

**Found by** the tester of operators' tools, a model.

**How it showed.** A group of one was rebuilt, and two clusters were added. The first went dark and was retired. `object list --stranded` named none of its 40 objects,
and their claims were `UNAVAILABLE`, not `STRANDED`.

**Cause.** The rebuild lost the directory, and nothing entered the names again. The listing took no account of that.

**Fix.** The handover after a rebuild enters each name whose entry may be lost, before it adopts the record. A look-up goes by such an entry if a seat is silent. Where entries
were lost and no such handover has ended, the listing needs the dark holder's answer, and so exits 1.

**Cost.** One directory ballot for each name in that handover. A new name still cannot be created while that cluster is dark.

**Test.** `RebuildTest.theNamesOfALoneClusterAreListedOnceStrandedOrTheListSaysThatItIsShort`.
