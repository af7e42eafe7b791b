# A wall clock that is set back misleads the check for copied folders

**Found by** model testers, on real hosts whose clock a preloaded library moved.

**`clock-back-looks-copied`.** Hosts restarted with the clock an hour back, and worked on. Then two racks of three were lost. After a rebuild with a true `--unchanged`, every shard was listed as lost.
A file that was last written before it was born counts as a copy that kept its times, and a write under the earlier clock leaves the same two times.

**`clock-back-hides-copy`.** Folders were copied back under such a clock, and a rebuild with a mistaken `--unchanged` granted 16 older states of 16. `Identity` noticed a copy only if its time was later than the stored one.

**A fix that was undone.** A write gives the inode's change the same time as the data's, and a program that sets a file's times cannot. Asking for that ended the first bug.
But `cp -r` over the files is a plain write too, so a second tester then got older states in a case that 0.4.0 had refused. A refusal is the smaller harm, so the change was taken out.

**Fix.** A host stores every such time: the canary's birth and last write, and the birth of each redated file. Any that it has not stored shows a copy. With that in place the undone fix is safe, and is back.
A file that is dated after its inode's last change counts as redated too, as `rsync` leaves one under an earlier clock.

Comparing only the latest time for equality would not do. It falls as the copied files are written or deleted, and each fall would look like a copy. Inode numbers are not stable on every file system.

**Cost.** Six bytes in the identity file for each file of a copy. The first start after 0.4.0 still goes by order. A file that was written before the clock went back, and whose owner or mode is changed after, looks copied.

**Tests.** `FolderDiskTest.butACopyUnderItIs` and `ForgetfulSubstituteTest.norDoesOneWhoseFolderWasCopiedBack`. `aWriteUnderAClock…` set a file's time, which is just what a copy does, so it now gives the three times itself.
