# A mended pin hid from a backup that entries had gone

**Found by** a review, and shown in the simulator with the mended pin planted.

**How it showed.** A directory's keeper left after a backup's cut, and dropped its entries. With its pin mended, the backup succeeded and lacked a `LOST` name.

**Cause.** [The pin of a leaver](../recovery/ruined-pin-needs-give-up.md) says only that it may have closed its lists. `Keeping.wholeSince` went by those that it surely had.

**Fix.** It counts both, so the backup begins again.

**Test.** `BackupsInAHandoverTest.evenIfItsKeeperNoLongerKnows…`.
