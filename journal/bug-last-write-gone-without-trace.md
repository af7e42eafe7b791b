# A last write that is gone without a trace, with both its marks, is undone

**Open.** Found by the model that fixed [a bug beside it](bug-K2-last-write-past-parity.md), by reading, and then shown in the simulator.

**How it showed.** On three members the last save was zeroed from its first byte and both marks were garbled, while the whole cluster was without power. The state before it was served.

**Cause.** Such a log looks whole, and nothing else on the disk says that it was longer. To refuse it, every host whose two marks are damaged would have to drop all its replicas.

**A wrong guess.** With only the members restarted it did not show: the shard was listed as lost, as [the voters remember](../docs/rebuilding.md#disks-that-were-put-back) a later commit.

**Test.** `LastWriteTest.norIfItIsZeroedWholeAndBothMarksAreDestroyed`, which is expected to fail.
