# `class apply` stopped saves without `--force`

**Found by** one of the operator, moves and follow-up testers, all models. A class was protected while its only standby had lost a rack. And a new class pushed the hosts past another class's bound on `shards`.

**Cause.** Only the changed classes were previewed, each against itself.

**Fix.** [The same review](../standbys/protecting-stops-saves.md). It also previews every class with a rule on `shards`, after the others.

**Cost.** None.

**Test.** `SaveReviewTest.orOneThatAnswers`, `aNewClassCountsAgainstAnotherClassesBoundOnShards`.
