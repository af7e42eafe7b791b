# One record that another cluster had given up stalled a later rebuild

**Found by** a tester, a model, twice of two. Nothing was lost, and it was never released.

**How it showed.** The group's last change gave up one damaged record. Another cluster was then rebuilt, and its intact objects of that shard were `UNAVAILABLE` until `--keep-older`.

**Cause.** Each might have left for the seat that gave the record up, and that seat counted as having lost any name of the shard.

**Fix.** A seat that the [digests](give-up-loses-travellers.md) show to have lost nothing of the name holds nothing up.

**Cost.** None.

**Test.** `RebuildTest.norDoesADamagedRecordThatAnotherClusterGaveUp` failed before.
