# Two commands denied keeping a class that was kept

**Found by** a model tester, on real hosts, who tried [another fix](../rollbacks/two-put-back-lose-protected.md).

**How it showed.** `--keep-older` in a and then in b both said "not of escrow", and a then served its older copies of that class.

**Cause.** b's word put a's earlier one into effect, and the answer told only of b.

**Fix.** The answer, and so `config history`, names every other cluster that now keeps a class.

**Test.** `PutBackUnnoticedTest.aWordTellsOfAnEarlierOne…`.

**Replaced** in 0.5.0 by [the newest copy](../../newest-copy-wins.md). Its tests are now in `NewestCopyTest`.
