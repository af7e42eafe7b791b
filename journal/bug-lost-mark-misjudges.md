# After an abandonment, a restore drops another group's namesake

**Open. Found by** a model tester, twice on real hosts. The restore exited 0 and left out a player whom that group had never erased. It printed a count, and no name.

**Cause.** In [a fix for 0.4.1](bug-erased-returns-after-abandon.md), hosts hold the era of the directory's mark against the backup's, even another group's. The command's [check for namesakes](bug-restore-buries-namesake.md) reads only records, so it refuses nothing.
A higher era [revives the erased](bug-higher-era-revives-erased.md) instead.

**No fix was built.** A foreign backup's era should decide nothing, and that check should read the marks too.

**Test.** `ErasedMintTest.butANamesakeInTheBackup…`, which is expected to fail.
