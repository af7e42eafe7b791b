# A restore left out an object that was never erased

**Found by** a model tester, on real hosts, in the first fix for [an erasure that was lost with its cluster](../erasure/erased-returns-after-abandon.md). It was never released.

**How it showed.** A name was erased, its cluster abandoned, and the name begun anew and backed up. After a restore from before the erasure, a restore of that backup exited 0 without the new object.

**Cause.** The first restore copied the directory's mark into the tombstone. There it had no era, and counted against every backup.

**Fix.** That restore leaves a plain tombstone. The mark stays in the directory, with its era. It costs nothing.

**Test.** `ErasedMintTest.butTheNextObjectOfAnErasedNameIsRestored`.
