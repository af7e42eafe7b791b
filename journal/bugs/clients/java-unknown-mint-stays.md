# In Java, a mint that ended `UNKNOWN` outlived `close`

**Found by** a model tester, on real hosts. Of 20 mints behind a paused host, 10 to 16 left objects whose ids nobody knew.

**Cause.** `close` did not wait for such a mint's withdrawal and delete.

**Fix.** It does. [`cancelled-mint-outlives-close`](cancelled-mint-outlives-close.md) has the mechanism and its cost.

**Test.** `RepeatTest.aCloseWaitsUntilAnUnknownMintIsUndone`.
