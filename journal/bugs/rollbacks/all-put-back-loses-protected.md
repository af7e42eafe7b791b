# A group that was put back lost every protected object

**Found by** a model tester, on real hosts.

**How it showed.** Three clusters were put back by the runbook. Every `survive: rack` object came back, and every protected one was `LOST`, though all nine disks had it.

**Cause.** `--keep-older` left protected classes to `config give-up`, so that they would come from their standbys with every write. But the standbys were put back too, and gave theirs up in turn.
The first suspect, `spread_tables`, was innocent. The earlier test let each cluster finish its handover before the next had the word, so it never met this.

**Fix.** `--keep-older` keeps a protected class too if every joined cluster that shares a list with this one has doubted or kept copies of it. The runbook gives `--put-back` everywhere before any `--keep-older`.

**The first version** also counted a standby that only awaited `--unchanged`, and had every write. A second tester so got older states (`keep-older-passes-standby`). Such a doubt no longer counts.

**What it left.** [Two clusters of three](two-put-back-lose-protected.md) still lost theirs, and kept copies [could be served for a cluster whose operator had not spoken](../recovery/kept-standby-serves-older.md).

**Tests.** `PutBackUnnoticedTest.protectedObjectsAreKept…` and the one after it.

**Replaced** in 0.5.0 by [the newest copy](../../newest-copy-wins.md). Its tests are now in `NewestCopyTest`.
