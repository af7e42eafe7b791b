# A `Live` that was being played was given up, unsaved, to a wait

**Found by** a model tester. One autosave ended `UNKNOWN` behind a stalled host, and play went on. Ten seconds after all was well, a `WAIT` took twelve players of twelve, with 4 of about 60 gems saved.

**Cause.** After an unknown write, an owner that makes no call counts as idle, and gives way. `Live.change` makes no call.

**Fix.** A `Live` with changes that the unknown save lacks is not idle.

**Not taken.** Counting each change as a call would still lose those made during the save, if the claim came before the next one. Repeating the save in the background leaves the same gap between repeats.

**Cost.** A game that drops such a `Live` without closing it keeps the object from a `WAIT`, as after any other save. A `TAKE` gets it, with a last save.

**Test.** `UnknownAutosaveTest`.

## After a save that the game never heard of

**Found by** another model tester. A host was paused as letters were taken in, and 2 players of 12 went to a `WAIT` without their last change.

**Cause.** The letter's save ended `UNKNOWN`, which made the `Live` idle for the second until its repeat, though no call of the game's had failed.

**Fix.** It is idle only once a save of the game's has failed with that one unsettled. The tester's script then lost none, in one run.

**Test.** `UnknownAutosaveTest.norIsOneWhoseGameHasNotHeard…`.
