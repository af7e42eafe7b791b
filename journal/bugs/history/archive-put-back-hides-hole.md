# An archive that was put back hid its hole

**Found by** a model tester. A trade was missing with no gap, and a later moment had the sword twice.

**Cause.** A shard went on from what it was told is stored, and the archiver from its last file. Nothing compared the two.

**Fix.** Each footer names every feed's last serial. A shard's mark notes the last that a footer named, and its pages tell it. If the archive does not reach that, even in other parts' files, a gap is stored. Footers also name the archiver's run, so a tail's cursor goes back if its batches have been used again.

**Test.** `FeedTest.anArchiveThatIsPutBackHasAGapWhereItLacksChanges`, `SoundnessTest.aCursorGoesBackWithAnArchiveThatWasPutBack`.

**Not taken.** A batch number in the mark starts again with `--part`. Comparing with `stored` itself would show a gap at every upgrade, since files of 0.4.0 name no serial.

**Cost.** About 35 bytes for each shard in each file. Both the host and the archiver must be 0.4.1.
