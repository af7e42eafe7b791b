# A drain leaves every copy in one rack, which stops saves

**Open.** Found by the tester of the placement fixes, a model. With one rack and one more host down, the last live host outside the large rack was drained. All 16 saves were refused, and `drain --wait` exited 0.

**Cause.** It comes of [demanding two racks](bug-K11-all-copies-in-one-rack.md). The placer ranks leaving a drained host above a second rack, and `Departure.stall` does not ask `TwoRacks`, as `safe-to-stop` does.

No fix has been tried. The demand stays, as the bug that it ended lost writes in silence, and `undrain` ends this one.

**Test.** `OneRackLeftTest.aDrainStallsRatherThanLeaveOneRack`, which is expected to fail.
