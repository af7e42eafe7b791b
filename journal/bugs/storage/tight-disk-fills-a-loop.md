# Compaction on a tight disk filled a loop

**Found by** a model that traced `audit/run repair`. A host with a quota moved 73 MB a second, where the others moved 2 to 6.

**Cause.** Garbage could have only a third of the spare room, so several bytes moved for each that was freed. And a pass was either at its usual pace or hurried, with the whole thread, as soon as its room was under twice what it had left to write.

**Fix.** Under a `freedisk` bound garbage may have two thirds of that room, until it is half of the records. A pass goes as fast as its room requires, up to eight bytes for each of the clients'.
It takes the whole thread only if the disk is inside the bound's margin, or that pace could take it halfway there. The room that is held for saves under way, grants and the pass itself is unchanged. [The journal](../../signals-of-load.md#compaction) has the figures.

**Cost.** Such a disk reads fuller, so the planner gives it fewer replicas. One whose records and held room leave no space for garbage still compacts without a pause, until its replicas have left.

**Test.** `TightDiskTest`. The tests of the bound are unchanged.
