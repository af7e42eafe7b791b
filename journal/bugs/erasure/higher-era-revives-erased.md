# After an abandonment, another group's backup revived the erased

**Found by** reading, and then twice by a model tester on real hosts. A group that was made from this one's backup starts two eras higher, so this was the usual case for such a copy.

**Cause and fix.** Those of [`lost-mark-misjudges`](../recovery/lost-mark-misjudges.md). A mark from an earlier era than the backup's was ignored, and now is only for the group's own backup.

**Tests.** `ErasedMintTest.norByTheBackupOfAGroupWithAHigherEra`, and `NamesakesTest.anErasureThatOnlyTheDirectoryKnows…`.
