# A lone cluster's rebuild served older states after a class was relaxed

**Found by** the tester of the rebuild's fixes, a model.

**How it showed.** With the survivor down, the class went to two replicas and saves went on. After the rebuild every object was older.

**Cause.** The present rules come from the other clusters, and a group of one has none. The seeded runs stopped their operators in just this case.

**Fix.** If no other cluster has kept track, and every survivor has restarted since it last had a leader, every class may be older. The operator
chooses `--keep-older` or `give-up`. The survivor's disk is the same whether or not anything changed, so nothing finer is possible.
[Survivors that were only cut off](rebuild-without-witness.md) stayed open. The seeded runs keep their operators at work.

**Cost.** One more command for a lone cluster whose survivors restarted, even after a plain loss of power. After it, deleted minted ids are `LOST` and not `NOT_FOUND`.
The number of a version that only the lost hosts had was [still given out again](rebuild-reuses-version.md).

**Since replaced** by [asking the operator](../../rebuild-questions.md), whether or not the survivors restarted.

**Test.** `UnknownToTheSurvivorTest.aClassThatWasGivenFewerReplicas`.
