# No test caught the planted bug `rebuilt-holders-blank-is-believed`

A gap in the tests: no wrong answer was seen. **Found by** a test writer, a model, on fitting the planted bug to its line again.

**How it showed.** With the bug planted, all of `RebuildTest` and `UnknownToTheSurvivorTest` passed.

**Cause.** Its test, `anObjectThatArrivedAsItLeft…`, needs a survivor that has no record of an object that came and went on. Since [short records](../commands/unknown-write-shown-short.md), no
such object is served while a replica is missing.

**Failed attempt.** With a new host in the survivor's place those objects do go on, but the rebuild then calls their shards `LOST`, as the other clusters have heard of that term. After `--keep-older`, `Salvage` asks every seat anyway.

**Fix.** The rule is not dead. It matters when the news of that term reaches no other cluster, and then keeps the object from having two owners. The new test drops that news.
Since a rebuild [asks the operator](../../rebuild-questions.md), it also takes a wrong `--unchanged`. With only the true answer the planted bug was missed again.

**Cost.** None.

**Test.** `RebuildTest.soDoesOneThatCameAndWent…`.
