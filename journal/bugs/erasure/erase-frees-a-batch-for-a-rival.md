# An erasure let a stalled archiver lose others' changes

**Found by** a model tester. Five saves never reached the feed, and no gap was told.

**Cause.** A rewritten file gets a new name, which freed the name that fences rivals. The stalled archiver made a file there that counted for nothing, and told the hosts that it was stored.

**Fix.** `Archive.append` succeeds only if the series' last piece is the very file that it made. It deletes one that is covered. It also leaves erased states out, since they may have been pulled before a pause. A mark under `scrubs/` says when the list of erasures must be read again.

**Test.** `SoundnessTest.aBatchThatAnErasureRewroteIsStillTaken` and `aBatchThatWasPulledBeforeAnErasureIsStoredWithoutItsStates`.

**Cost.** Two more listings, of one file, for each batch.
