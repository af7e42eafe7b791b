# A rebuild from a former voter's old log reopened a newer class empty

**Found by** one of the core, configuration and follow-up testers, all models.

**How it showed.** After a power cut that destroyed all three voters, the rebuild began from the log of a host that had once voted. Minted objects of a later class were `NOT_FOUND`, and no shard was listed as lost.

**Cause.** A dismissed voter keeps its log, and the map in it lacked the class.

**Fix.** The same as for [a class that the survivor never heard of](recover-opens-class-empty.md). `--lose` also takes hosts that an old roster lacks, and counts them as meeting any rule.

**Not taken.** Erasing the log on dismissal. It may be the last one, and a voter that stays down is never dismissed.

**Cost.** As there.

**Test.** `RebuildTest.aClassThatTheSurvivorNeverHeardOfIsLostAndNotNew`, in which the survivor's log is old for another reason.
