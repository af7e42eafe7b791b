# `--keep-older` also agreed to losses that had yet to happen

**Found by** a model that read the rebuild's fixes.

**How it showed.** An object had left for a cluster that was abandoned after the operator's word. Its state from before the move was granted.

**Cause.** The word was a flag, and `Verification` skipped its test for written-off seats whenever that was set.

**Fix.** The configuration keeps the version of the word. A later abandonment, or another cluster's loss, needs a new one.

**Cost.** That command, once more.

**Test.** `RebuildTest.aWordFromBeforeThatLossDoesNotCoverIt`.
