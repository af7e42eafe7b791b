# After a rebuild, restoring a minted id left a pointer to nothing

**Found by** the tester of operators' tools, a model.

**How it showed.** Long after a rebuild, an escrow was restored by its id and then deleted. `export`, `object list` and `status --objects` failed from then on.

**Cause and fix.** Those of [its twin](export-fails-for-ever-after-rebuild.md): the restore asked the rebuilt seat about the id, and `Verification` filled the blank with a pointer
that was on no trail. The tester's script passes since that fix, with no further change.

**Cost.** None beyond its twin's.

**Test.** `RebuildTest.aSeatThatAnObjectNeverCameToKeepsNoPointerToIt`.
