# A wall clock that is set back misleads the check for copied folders

**Both are open.** Model testers found them on real hosts whose clock a preloaded library moved.

**`clock-back-looks-copied`.** Hosts restarted with the clock an hour back, and worked on. Then two racks of three were lost. After a rebuild with a true `--unchanged`, every shard was listed as lost.
A file that was last written before it was born counts as a copy that kept its times, and a write under the earlier clock leaves the same two times.

**`clock-back-hides-copy`.** Folders were copied back under such a clock, and a rebuild with a mistaken `--unchanged` granted 16 older states of 16. `Identity` notices a copy only if its time is later than the stored one.

**A fix that was undone.** A write gives the inode's change the same time as the data's, and a program that sets a file's times cannot. Asking for that ended the first bug.
But `cp -r` over the files is a plain write too, so a second tester then got older states in a case that 0.4.0 had refused. A refusal is the smaller harm, so the change was taken out.

**Left to try.** Store the canary's birth, last write and inode, and compare them for equality. With that in place the undone fix would be safe.

**Tests,** expected to fail: `FolderDiskTest.aWriteUnderAClockThatWasSetBackIsNoCopy` and `butACopyUnderItIs`.
