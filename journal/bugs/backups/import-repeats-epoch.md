# After `--keep-older`, an import gave names their old epochs again

**Found by** the tester of the operator's tools, a model, twice of two on real hosts.

**How it showed.** A rebuild that kept older copies lacked some names. An import put them back, and their next grants had epochs below those that earlier owners had saved under.

**Cause.** An import always began at generation 1. Claims begin in the present era once older copies have been kept.

**Fix.** Both ways of importing begin where a claim would, by `SeatRecord.beforeCreation`.

**Cost.** None.

**Test.** `RebuildTest.norDoesItRepeatAnEpochAfterAnImport`. Such a name is now `LOST`, so an import skips it, and a claim that accepts the loss gets the next epoch.
