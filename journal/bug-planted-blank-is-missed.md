# No known test catches the planted bug `rebuilt-holders-blank-is-believed`

**Open**, as a gap in the tests: no wrong answer was seen. **Found by** a test writer, a model, on fitting the planted bug to its line again.

**How it shows.** With the bug planted, all of `RebuildTest` and `UnknownToTheSurvivorTest` pass. No other test and no seed was tried.

**Cause.** Its test, `anObjectThatArrivedAsItLeft…`, needs a survivor that has no record of an object that came and went on. Now only half of its claims are granted, and the
survivor has a record of the one that was traced. The other objects are not served while a replica is missing.

**Attempts.** With a new host in the survivor's place those objects do go on, but the rebuild then calls their shards `LOST`. After `--keep-older`, `Salvage` asks every seat and finds the
object, with the bug or without. So the doubt of a blank may now be a second guard. That is not shown, and it stays.
