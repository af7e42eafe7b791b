# Two clusters of three that were put back lost their protected objects

**Found** beside [the same loss in a whole group](all-put-back-loses-protected.md), and shown on real hosts.

**How it showed.** The runbook made all 16 protected objects of the two `LOST`, though all three clusters had copies.

**Cause.** `--keep-older` left the class to `config give-up`, as the third cluster was sound. But a write waits for only one standby, so that one alone proves nothing, and the lists were written off.

**Fix.** A cluster keeps the class if any standby of its own objects may be older, was abandoned or has given up all of the class. The command says which protected classes it has kept.
Its shards also have older copies of other clusters' objects, which [must not be read](../recovery/kept-standby-serves-older.md).

**Not taken.** The sound standby's copy where that is the later. It may still lack the last write, and a home that served before the word has a history of its own, whose numbers cannot be compared.
A standby that has given up only some shards does not count either, as that would undo writes in all the others.

**Tests.** `PutBackUnnoticedTest.theyAreKeptIfOnlyOneStandby…`, `theThirdClusterKeepsEveryWrite` and `aHomeKeepsItsCopies…`.

**Replaced** in 0.5.0 by [the newest copy](../../newest-copy-wins.md). Its tests are now in `NewestCopyTest`.
