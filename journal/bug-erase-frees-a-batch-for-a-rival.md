# An erasure let a stalled archiver lose others' changes

**Found by** a model tester. Five saves never reached the feed, and no gap was told.

**Cause.** A rewritten file gets a new name, which freed the name that fences rivals. The stalled archiver made a file there that counted for nothing, and told the hosts that it was stored.

**Fix.** `Archive.append` succeeds only if the series' last piece is the very file that it made. It deletes one that is covered.

**Test.** `SoundnessTest.aBatchThatAnErasureRewroteIsStillTaken`.

**Cost.** One more listing for each batch.
