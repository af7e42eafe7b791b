# A restore turned some deleted escrows into `LOST`

**Found by** the tester of the listings' fixes, a model: 54 of 60 deleted escrows that had once passed through an abandoned cluster.

**Cause.** It came of [keeping lost ids lost](restore-turns-lost-into-not-found.md). Each seat judged by the latest record that was left, and the sweep itself
removed that one. Once the last home had purged its tombstone, the latest was the first home's pointer to the abandoned seat. The test showed a second
way: where the first home itself was abandoned and had no record, the sweep left none anywhere, which also means lost.

**Fix.** The latest record goes last. Its seat first has every earlier one cleared, and has a blank first home write a tombstone.

**Not taken.** Two sweeps, pointers first: the commands of 0.3.0 make one, and a partial restore has none.

**Cost.** Where a seat may have lost an id, a survey for each of its records that the restore removes, and not only for pointers.

**Tests.** `LossesAcrossARestoreTest.oneThatLeftTheLostClusterInTime…` and `oneThatWasMintedSince…`.
