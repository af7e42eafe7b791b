# A wall clock that was set back made a folder look copied

**Found by** a model tester, on real hosts whose clock a preloaded library moved.

**How it showed.** Hosts restarted with the clock an hour back, and worked on. Then two racks of three were lost. After a rebuild with a true `--unchanged`, every shard was listed as lost.

**Cause.** A file that was last written before it was born counted as a copy that had kept its times. A write under the earlier clock leaves the same two times.

**Fix.** A third time tells them apart. A write gives the inode's change the same time as the data's, and a program that sets a file's times cannot.

**Not covered.** A file that is renamed or given a new owner after such a write still looks copied, which only refuses. By reading, a copy that is made while the clock is behind the time of the last one is not noticed. It then counts as a device's snapshot does.

**Test.** `FolderDiskTest.aWriteUnderAClockThatWasSetBackIsNoCopy`.
