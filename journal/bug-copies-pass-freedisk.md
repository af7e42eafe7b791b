# A backup's before-images take a disk past a strict `freedisk` bound

**Open.** Found by the model that fixed [a bug beside it](bug-burst-passes-freedisk.md), by reading, and then shown in the simulator.

**How it showed.** A host had 24 MiB of room above its bound. During a backup, 40 states of 1 MiB were replaced by small ones at once, and it went 24 MiB under the bound. Without the backup it stays above.

**Cause.** A before-image is charged to the primary's loan, but the save is not refused for it. By reading, the same holds for a new member's starting tail; no test shows that.

**Test.** `DiskBurstTest.soDoesOneOfSmallSavesOverLargeStatesDuringABackup`, which is expected to fail.
