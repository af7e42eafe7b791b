# A standby with closed shards counted as sound

**Found by** a model tester, on real hosts, who tried [another fix](../rollbacks/two-put-back-lose-protected.md).

**How it showed.** b was put back, and ten seconds later a. The runbook then made all four protected objects of a `LOST`, though three clusters had copies.

**Cause.** In between, a's list had taken b's new seat, which b's rebuild does not concern. But b's shards were still closed, and its give-up wrote that list off.

**Fix.** No seat of a cluster is sound until the class is open there again. A first version asked whether that seat had given the class up, and so took the newest seat for closed after a give-up; an older test caught that.

**Test.** `PutBackUnnoticedTest.orIfItWasCopiedToAStandby…`.

**Replaced** in 0.5.0 by [the newest copy](../../newest-copy-wins.md). Its tests are now in `NewestCopyTest`.
