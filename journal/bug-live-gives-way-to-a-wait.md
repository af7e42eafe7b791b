# A `Live` that was being played was given up, unsaved, to a wait

**Found by** a model tester. One autosave ended `UNKNOWN` behind a stalled host, and play went on. Ten seconds after all was well, a `WAIT` took twelve players of twelve, with 4 of about 60 gems saved.

**Cause.** After an unknown write, an owner that makes no call counts as idle, and gives way. `Live.change` makes no call.

**Fix.** A `Live` with changes that the unknown save lacks is not idle.

**Not taken.** Counting each change as a call would still lose those made during the save, if the claim came before the next one. Repeating the save in the background leaves the same gap between repeats.

**Cost.** A game that drops such a `Live` without closing it keeps the object from a `WAIT`, as after any other save. A `TAKE` gets it, with a last save.

**Test.** `UnknownAutosaveTest`.
