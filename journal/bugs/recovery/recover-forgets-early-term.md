# A rebuild dropped an early term, and served the state from before it

**Found by** one of the core, configuration and follow-up testers, all models.

**How it showed.** A write was acknowledged in an early term, whose members were then lost with most voters. The member that it had left out was served.

**Cause.** The recovery cleared the map's note of that term.

**Fix.** [Early terms are gone](../placement/early-term-joined-late.md). For one that 0.3.0 left, the note is not needed: its members could save alone, so the shard [is lost](recover-serves-older.md).

**Cost.** As in those two.

**Test.** `UnrecordedTermTest`, and `SuccessionTest.aShardThatMayBeOlder…`.

The audit's parts `unrecorded` and `unrecorded-voters` try it on real hosts. One step of the first script is impossible now: no write is acknowledged while the
primary cannot reach most voters. So the surviving voter is then cut off in its place, and the others record the term. At first that voter was killed,
which proved too little: a rebuild doubts every shard if all its survivors have restarted.
