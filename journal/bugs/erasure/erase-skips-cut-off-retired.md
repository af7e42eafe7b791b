# An erasure skipped a retired cluster that was cut off

**Found by** a model tester. Its hosts rejoined with the state in their files.

**Cause.** Every silent host of a retired cluster was taken for switched off.

**Fix.** The erasure waits for them, unless the operator gives `--switched-off`.

**Test.** `ErasureTest.namesFromAWindowsListAreRefusedAndACutOffRetiredClusterIsAwaited`.

**Cost.** A group with such a cluster must name it at each erasure.
