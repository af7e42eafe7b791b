# One damaged footer stopped every tail, moment and base

**Found by** a review.

**Cause.** Each of them read every footer.

**Fix.** The timeline counts such a file as a gap. Only a reader that needs its rows fails, and the error names the way out.

**Test.** `SoundnessTest.aDamagedFooterStopsOnlyThoseWhoNeedItsFile`.

The same review saw that a listing can show a batch and miss the one before. A listing with a new hole is now made again. That race was not reproduced.
