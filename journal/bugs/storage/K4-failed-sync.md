# After a failed sync, pages that never reached the disk counted as a replica

It was a known limit, and a tester, a model, showed it on ext4 over a device that failed one write.

**Cause.** Linux marks a page clean when its write fails. The host stopped, as it should, but the next process read the write from the cache, and its sync of the file
had nothing to do. Its new segment then vouched for those bytes, and after a reboot they were a gap that cost the replica.

**Fix.** A restart writes again whatever it read past the point that a mark or a later batch shows to have synced. No new segment, mark or answer comes before that
has synced, nor before the bytes that it mended have. The controller's log needs nothing, as a voter's first write is a whole checkpoint.

**Cost.** One write and sync at each start: as a rule a page, and at most the batches that were under way. A second crash during it may lose recovered
changes that nobody was told of, so `StoreModelTest` allows any state since the last finished sync, across restarts.

**Test.** `LogEndTest.bytesThatNothingShowsToHaveSyncedAreWrittenAgain…`. The simulator has no page cache, so only the real-host script shows the loss itself.
