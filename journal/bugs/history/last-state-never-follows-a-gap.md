# A moved object's last state never followed a gap

**Found by** a model tester. Ten players saved while the feed had lapsed, and then logged in elsewhere. None of the saves came.

**Cause.** The old shard's scan finds only a pointer, and the new shard passes over a stamp of another feed.

**Fix.** A cut carries each object's stamp. The base that follows a gap also stores the changes that were made in it, under `changes/CLASS/,last/`. The tail gives each unless a series has it or a later one. A tombstone can be forgotten or handed over, so a deletion is found by comparing that base with what the archive had.

**Test.** `SoundnessTest.aLastStateThatOnlyABaseFoundFollowsTheGapUnlessALaterOneHasCome` and `anObjectThatWentDuringAGapIsToldAsDeleted`.

**Not taken.** Keeping departing states defeats the bound. Comparing two bases gives a state, but no `order`.

**Cost.** A stamp for each object in a cut's pages. A tail reads the later files' ids once more after such a gap.

**Left, and [fixed later](gap-lacks-deletions.md).** That comparison comes after the base is sealed, so that a damaged older file cannot stop bases. An archiver that dies during it leaves those deletions with only the gap.
