# Erasing an id before it was minted hid its history for good

**Found by** a review, and shown on real hosts.

**How it showed.** An id was reserved, erased and then minted. None of its states reached the feed or a moment, and no gap was told.

**Cause.** A minted id with no object was taken to be gone, so its erasure covered every generation.

**Fix.** It covers none at first. Once the hosts have given up all their changes, it covers all if the archive has a row of that id and there is still no object.

**Cost.** One more look through the archive for each such id. The id is listed either way, so a restore of a backup that has it asks for `--revive-erased`.

**Test.** `ErasureTest.anIdThatIsErasedBeforeItIsMintedKeepsItsHistory`.
