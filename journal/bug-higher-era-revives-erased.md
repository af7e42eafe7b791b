# After an abandonment, another group's backup revives the erased

**Open. Found by** reading, and then twice by a model tester on real hosts. A group that was made from this one's backup starts two eras higher, so this is the usual case for such a copy.

**Cause.** That of [`lost-mark-misjudges`](bug-lost-mark-misjudges.md): a mark from an earlier era than the backup's is ignored. No fix was built.

**Test.** `ErasedMintTest.norByTheBackupOfAGroupWithAHigherEra`, which is expected to fail.
