# A folder that was copied back under an earlier clock went unnoticed

**Found by** a model tester, on real hosts. A rebuild with a mistaken `--unchanged` granted 16 older states of 16.

**Cause.** `Identity` noticed a copy only if its time was later than the stored one.

**Fix.** Any time that the host has not stored shows a copy. [`clock-back-looks-copied`](clock-back-looks-copied.md) has the mechanism and its cost.

**Test.** `FolderDiskTest.butACopyUnderItIs`.
