# A restore counted erased objects as restored

**Found by** a model tester, from reading. A dry run called them brought back, too.

**Cause.** With no archive's list, only the hosts know what is erased, and they left such objects out silently.

**Fix.** Each batch's answer says how many were left out. A dry run reads the tombstones.

**Test.** `ErasureTest.noRestoreBringsBackAMintedIdOrANameInAnyGroup`.
