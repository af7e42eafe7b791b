# One pause of a host that had been a little late passed for gross slowness

**Found by** a seed, once other changes had moved its timing.

**How it showed.** While copies were dear, a host sent 30 ms late for a while and then paused for a third of a second. It was set aside at once, and left its shards short for 20 s.

**Cause.** A grossly slow host does not wait as long as a repair takes. That went by its latest answer alone, though the evidence of slowness was in the mild ones before it.

**Fix.** It takes two gross answers in a row, the second asked for after the first had come.

**Cost.** A host that grows worse by degrees may stay for one more answer.

**Test.** `StrainedClusterTest.stallsAndSlowSpellsDoNotOutrunRepair`, unchanged. It was not reproduced on real hosts.
