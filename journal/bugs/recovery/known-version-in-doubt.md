# A rebuild counted on versions that it had learned with its disks in doubt

**Found by** a review, beside [the seats that were taken for empty](silent-seat-is-taken-for-empty.md). It was not shown on real hosts.

**Cause.** A cluster that waits after a reboot goes on learning the configuration. A rebuild then took the latest version for the one that its survivors had last worked under. By that it judges whether they missed a loss of their own, whether the lost hosts could still have standing, and whether a skipped version may have given shards up. Each errs on the unsafe side if the version is too high.

**Fix.** A version that a host commits with its own disk unconfirmed is marked so, and the controller keeps the last one before it. The next that is learned beyond doubt clears that.

**Cost.** Until then, a rebuild may ask for a word that it did not need.

**Test.** `PutBackUnservedTest.aRebuildDoesNotCountOn…`.
