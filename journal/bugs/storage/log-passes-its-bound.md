# With states of 4 MiB the log passed its documented size

Found by a tester, a model. Nothing was lost.

**How it showed.** Six owners overwrote 24 objects of 4 MiB. A host's files reached 800 MiB, where the docs allow 672.

**Causes.** There were three.

- A backup heard of a commit up to 2 s late, so nearly every object's last save was in a tail, and each compaction wrote those again.
- A compaction's step waits for a sync when the log is backed up. It moved one record in a step, while the clients added six.
- A file that was used again ended after the frame that passed its size, and so grew by a frame each time.

**Fix.** A primary tells its backups at once when an entry of over 64 KiB commits. After more than 4 MiB of the clients' writes, a step may write half
as much, up to 8 MiB. A file that is used again ends before a frame that would not fit.

**A wrong guess.** Tails counted as part of the checkpoint, which made compactions start late. Leaving them out of that was not enough: the files
still reached 787 MiB. Telling the backups gave 675, and all of it 459.

**Cost.** One small message to each backup for a large save, and longer steps of compaction while large states are written.

**Tests.** `LargeStatesTest.theLogKeepsItsBoundWhileSixOwnersSaveAtOnce` and `LargeTailTest.aLargeSaveLeavesTheBackupsTailsAtOnce`.
