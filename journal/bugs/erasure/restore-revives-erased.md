# A restore into another group brought erased objects back

**Found by** a review. It took a backup without history from before the erasure, and gave only a warning.

**Cause.** The archive was demanded only if the backup had a class with history, but any class can be erased.

**Fix.** A backup of another group, or one that names none, needs `--archive` or `--revive-erased`.

**Cost.** That holds even if the group never erased anything, since its backup looks just the same. Scripts that restore
into a new group need the option.

**Test.** `ErasureTest.noRestoreBringsBackAMintedIdOrANameInAnyGroup` and
`ReleasedDataTest.aBackupThatDoesNotSayWhatWasLostNeedsForce`.
