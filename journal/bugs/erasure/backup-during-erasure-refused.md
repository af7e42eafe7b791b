# A backup that was taken during an erasure needed `--revive-erased`

**Found by** a model tester, twice on real hosts. The restore exited 1, unsure whether the backup had an erased object or its successor.

**Cause.** A backup's time is read after its cut. An object that was erased in between was the erased one by its mark, and a later one by the clocks.

**Fix.** The manifest also says when the cut was asked for. An erasure by the backup's own group after that goes by the mark. The tester's case has not been run again on real hosts.

**Test.** `ErasuresTest.orIfItWasErasedJustAfterTheCut`.
