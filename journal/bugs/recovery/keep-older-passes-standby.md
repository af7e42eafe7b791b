# `--keep-older` served older states beside a standby that had every write

**Found by** a model tester, on real hosts. Eight protected objects of eight were older, though their rebuilt standby only awaited `--unchanged`.

**Cause.** A fix for 0.4.1 counted that standby's copies as older too.

**Fix.** They no longer count so, which made [another bug](keep-older-refuses-itself.md). [`all-put-back-loses-protected`](../rollbacks/all-put-back-loses-protected.md) has the mechanism and its cost.

**Test.** `PutBackUnnoticedTest.butNotBesideAStandby…`.

**Replaced** in 0.5.0 by [the newest copy](../../newest-copy-wins.md). Its tests are now in `NewestCopyTest`.
