# An upgraded host said falsely that its disk had been put back

**Found by** a model tester, once, and again by a script that could not set itself up. The cause is from reading, and the simulator repeats it.

**How it showed.** A host of 0.4.1 was upgraded in the same boot, and its cluster then waited for an operator.

**Cause.** The machine remembers how far a folder's logs have synced, under the inode of its lock file. A file system gives a deleted file's inode to the next. A folder of 0.4.1 keeps no such memory, so at its upgrade it met the longer logs of a folder that had been deleted.

**Fix.** For a folder of an earlier release, that memory counts only if some folder with its id has been confirmed in this boot (`BootMemory.knows`). A real put-back to before the upgrade still shows: the upgraded host was confirmed as it started, or else had rebooted and waits anyway.

**Test.** `RebootTest.theFolderOfAnEarlierReleaseIsNotJudgedByADeletedFoldersLogs`.
