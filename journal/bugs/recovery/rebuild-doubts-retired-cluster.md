# A retired cluster's rebuild needed `--keep-older` for no reason

**Found by** the simulator's `disaster` seed 2919, once those could no longer give up whatever was lost.

**How it showed.** A retired cluster was rebuilt from a host that had restarted. All its shards were listed as lost, though the other clusters had been in reach throughout.

**Cause.** A [witness](rebuild-believes-absent-witness.md) counted as in reach by its answers to requests for standing. A retired cluster makes none, so after 7 s it logged all as out of reach.

**Fix.** A retired cluster tells its witnesses at each renewal, and their answers count.

**Cost.** One small call to each joined cluster for each renewal, as when it was joined.

**Since replaced.** Witnesses no longer vouch, and this fix went with that. See [the two questions](../../rebuild-questions.md).

**Test.** `UnknownToTheSurvivorTest.aRetiredClustersSurvivorIsBelievedToo`.
