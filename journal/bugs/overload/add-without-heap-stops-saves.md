# Adding a cluster whose heap could not open a class stopped saves

**Found by** the tester of the commands' fixes, a model, twice of two. The new cluster was the only standby, and `config add` asked no `--force`.

**Cause.** A preview named the lack of heap only in a field that `class apply` reads, and called the class feasible.

**Fix.** Every shard of a class that `ShardRoom` would withhold counts as unmet in the preview, which all changes are reviewed by. A cluster that has no configuration yet counts the directory that it would open first.

**Cost.** None.

**Test.** `SaveReviewTest.anAddedClusterMayHaveNoHeapForTheClass`.
