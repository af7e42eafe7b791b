# Hosts that were declared lost, but only cut off, went on saving

**Found by** the testers of configuration and combinations, both models.

**How it showed.** After `cluster recover --lose` and a give-up, the three hosts acknowledged the old owner's write after the
new owner's.

**Cause.** A primary saved for as long as the isolation limit, an hour, with no lease from its controller and a frozen session
table. A give-up waits 77 s.

**Fix.** A host stops saving and reading once its host lease has been over for `session-ttl`. The wait covers both, and `standing`: 22 s. A first version kept all 77 s for every lost shard, which held up objects whose owners were known to have gone. This rests
on clocks, as abandoning does, and must: hosts that are cut off hear nothing, and they have every copy. The only way round it is
for each write to ask the controller.

**Cost.** A primary that reaches its backups but not the controller's leader stops after 15 s. By then it has been marked down.

**Test.** `LostShardsTest.hostsThatAreCutFromTheirControllerStopSaving`.
