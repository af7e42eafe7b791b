# An erasure of names from a Windows list erased nobody

**Found by** a model tester. `xargs tenure history erase` said that three objects were erased, and all three stayed.

**Cause.** The carriage return became part of the id.

**Fix.** Every command refuses an argument that ends in one, or begins with a byte-order mark.

**Test.** `ErasureTest.namesFromAWindowsListAreRefusedAndACutOffRetiredClusterIsAwaited`.

**Not taken.** Stripping it could erase the wrong object, since an id may contain one.
