# `--keep-older` kept no protected class where `--unchanged` could not be said

**Found by** a model tester, on real hosts.

**How it showed.** One cluster was put back, and its standby was rebuilt by an operator who could not say `--unchanged`. `--keep-older` in both left the protected class lost, and the give-ups then made its objects `LOST`, though both had them.

**Cause.** [A standby that awaits `--unchanged`](../rollbacks/all-put-back-loses-protected.md) counted as having later copies, even once its own operator had said `--keep-older` instead. The version before that rule kept them.

**Fix.** It counts so only until that word, which its rebuild records as `keeps_older`. Each word also judges the earlier ones again, so their order does not matter.
A home that has said it and then given up gets the standby's copies.

**Not taken.** Going by `trusted_in`. An heir's word sets that too, and does not answer the standby's question.

**Tests.** `PutBackUnnoticedTest.aStandbyThatCannotSayUnchanged…` and the two after it.

**Replaced** in 0.5.0 by [the newest copy](../../newest-copy-wins.md). Its tests are now in `NewestCopyTest`.
