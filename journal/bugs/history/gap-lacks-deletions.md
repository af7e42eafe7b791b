# A gap's deletions were lost with the archiver that took its base

**Found by** a review, and shown on real hosts.

**How it showed.** An archiver sealed the base after a gap, and then failed or died. The feed showed the objects that went in that gap as alive for good.

**Cause.** The search for them ran once, after the seal, and only memory knew that it was due.

**Fix.** A note for each class is stored before the seal, and deleted after the search. Any archiver that takes bases does what the notes ask, and tries again every 30 s. The hosts no longer keep the cut during the search.

**Not taken.** Searching before the seal. One damaged file would then have stopped all bases.

**Cost.** One more listing every 3 s. An archiver of 0.4.0 leaves the notes alone.

**Test.** `SoundnessTest.aDeletionInAGapIsToldThoughTheArchiverDiedBeforeStoringIt`, and `OutageTest.aDeletionWithinThatGap…` with a real archiver.
