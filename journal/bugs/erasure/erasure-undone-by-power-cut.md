# A power cut could put erased states back on a host's disk

Found by a model that read the code against `fsync(2)`, and then shown in the simulator.

**Cause.** A purge deletes every segment and spare, and then synced only the log. The unlinks run on other threads and were not even awaited, and nothing synced their directory. So after a power cut just as `history erase` ended, a file could be back. It was never served, but could stay as a spare, unwiped.

The simulated disk had always undone recent deletions in a crash. `PurgeTest` missed it by reading the files before its restart, and only the records after.

**Fix.** `Disk.syncDeletions` waits for every earlier unlink and then syncs the directory. A purge ends with it.

**Not taken.** Syncing after every unlink is simpler, but compaction deletes files all day and needs no such promise, and each sync of a directory commits the file system's journal under the clients' writes.

**Cost.** One sync for each purge.

**Tests.** `PurgeTest` now reads the files after a crash too, and both of its cases failed before the fix. `FolderDiskTest.deletionsAreSyncedInTheirFolderOnceTheFilesAreGone` records the real syncs and their order. `strace` on a real host showed the same order under `history erase`. No real machine lost power.
