# `status` said that every shard conformed while every save was refused

Found by the tester of the storage fixes, a model, three times of three. It came with the [loans of room](burst-passes-freedisk.md).

**How it showed.** Saves of 500 kB filled a host up to a `freedisk` bound. All were then `RULES_UNMET`, but `status` and the metric of unmet shards showed nothing.

**Cause.** A loan stops the disk just above its bound, and the leader went by the reading alone.

**Fix.** A host that has denied room says so in its notices until the state would fit, or for ten minutes. Reports count its shards of that class as unmet.

**Not taken.** Counting the host as past its bound: one large state would then stop all the small saves that still fit.

**Cost.** A shard can be reported as unmet for up to ten minutes after one large state was refused.

**Test.** `DiskBurstTest.aStateThatIsLargerThanAShare…`.
