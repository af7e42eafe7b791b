# A backup that is taken during an erasure can need `--revive-erased`

**Open. Found by** a model tester, twice on real hosts. The restore exited 1, unsure whether the backup had an erased object or its successor. Nothing is lost. Give the option, and erase that object again.

**Cause.** A backup's time is read after its cut. An object that is erased in between is the erased one by its mark, and a later one by the clocks.

**No fix was built.** The manifest could also say when the cut was asked for. Or the mark alone could decide for the group's own backup, if no era began between the erasure and the cut. Either turns a refusal into an object that is left out, so it needs a tester.

**Test.** `ErasuresTest.orIfItWasErasedJustAfterTheCut`, which is expected to fail.
