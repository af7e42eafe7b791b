# A log that is at its quota compacts beyond it

**A limit.** It came with the fix for [a full disk that never compacted](bug-full-disk-never-compacts.md). A model that read the docs against the promises saw that it breaks one.

**How it showed.** In the simulator every record of a log was deleted, and its quota lowered to its size of 8,790,016 bytes. It grew to 8,904,704.

**Cause.** A compaction writes before it frees, and nothing else frees anything. So `Compactor.consider` lets it take its working room from beyond the quota.

**Why it stays.** A log that grows under its quota keeps that room within it. This one had its quota lowered, or was filled by 0.3.0. It cannot free a file before it has written that the file is no longer needed, so with no byte to spare it would stay full until its quota was raised.

**Cost.** Up to eight segments and two checkpoints of disk beyond the quota, though never past a `freedisk` bound.

**Test.** `store.FullDiskTest.aLogThatIsAtItsQuotaDoesNotPassIt`, which is expected to fail.
