# After an abandonment, a restore dropped another group's namesake

**Found by** a model tester, twice on real hosts, in [a fix for 0.4.1](../erasure/erased-returns-after-abandon.md). It was never released.

**How it showed.** The restore exited 0 and left out a player whom that group had never erased. It printed a count, and no name.

**Cause.** Hosts held the era of the directory's mark against the backup's, even another group's. The command's [check for namesakes](../backups/restore-buries-namesake.md) read only records, so it refused nothing.
A higher era [revived the erased](../erasure/higher-era-revives-erased.md) instead.

**Fix.** Against another group's backup, a mark of any era counts, as a tombstone does. The command asks the directory about the backup's ids too, so it names them and refuses. A dry run does the same, and no longer counts such objects as brought back.

A review found four more ways to drop a namesake with no refusal:

| Case | Now |
|---|---|
| `--revive-erased` only stands in for an archive | It names them, and needs `--force` |
| The name was erased after the backup | The same |
| The restore replaces an unfinished one, so the group cannot be read | It says so, and [needs `--force`](unread-marks-misjudge.md) |
| The backup is from before 0.4.0, and names no group | It is checked as another group's |

**Not taken.** Ignoring the marks for another group's backup would revive the erased from any copy of this group.

**Cost.** After a loss, a dry run or the check asks the directory about each object of that class. An object that this group made anew after the loss lacks the mark, so it is named too if it comes back by way of another group.

**Tests.** `NamesakesTest`, and `ErasedMintTest.theOperatorDecides…`.
