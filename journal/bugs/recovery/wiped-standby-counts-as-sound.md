# The runbook gave up the last copies beside a standby whose shards were lost

**Found by** a model tester, twice on real hosts.

**How it showed.** Of two clusters, b listed the protected class's shard as `LOST`, and a was put back. `--keep-older` left the class to the give-up, whose dry run named no loss. Once b had given up too, all of a's objects were `LOST`.

**Cause.** A loss is in the configuration only once it is given up, so b counted as sound.

**Fix.** A cluster's answer to a survey names its tables with a lost shard. A give-up of older copies is refused while a standby names the class, and says to give up there first. `--keep-older` then keeps the class.
A standby that a rebuild has closed is not waited for. Only such a cluster's give-up is ever refused in this way, so no two wait for each other.

**Not taken.** Asking whether the standby can save the class. One that only lacks a rack cannot, though it has every write.

**What is left.** If the standby gives up only some shards, [the class is not kept](partly-lost-standby-counts-as-sound.md), but the home's dry run names the loss. A standby whose leader runs 0.4.0 names no table.

**Cost.** One more field in a survey's answer, which 0.4.0 ignores.

**Test.** `PutBackUnnoticedTest.olderCopiesAreKeptIfAStandbyHasYetToGiveUpItsOwn`.

**Replaced** in 0.5.0 by [the newest copy](../../newest-copy-wins.md). Its tests are now in `NewestCopyTest`.
