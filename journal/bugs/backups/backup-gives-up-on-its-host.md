# A backup failed at once when its last way into a cluster did not answer

**Found by** the audit's part `cut`, once, on a machine with several times more work than cores.

**How it showed.** The host that the command named was killed after the cut, and was back 16 s later. The backup had by then exited 1 with "nothing answers", though it waits a minute for a shard.

**Cause.** With no other host of the cluster to use, the command falls back on the named one, and took its silence as final. Why it had no other is not known: most likely they missed the 2 s in which each must say who it is.

**Fix.** That silence is waited out like any passing refusal.

**Cost.** A backup whose hosts are all gone for good fails after a minute, not at once.

**Test.** `WholeAnswersTest.aBackupWaitsForItsOnlyWayInToAnswerAgain`, which failed before.
