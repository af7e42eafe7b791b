# A restore that was refused had already changed the classes

**Found by** one of the backup and combinations testers, all models.

**How it showed.** With `--rules` and a dark cluster, it exited 1 after it had replaced a strict rule.

**Cause.** Classes were applied before the closing, which made the checks.

**Fix.** The same checks are made first, by a call that changes nothing. A cluster can still go dark between the two, so the
command says when it has applied classes.

**Not taken.** Putting the classes into the change that closes the group would pass by their review.

**Cost.** One more round to every shard.

**Tests.** `RestoreTest.aRefusalChangesNoRules`.
