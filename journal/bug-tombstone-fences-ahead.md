# A name's next object refuses posts until a time that lies ahead

**Open.** **Found by** a review of [the fix for floods of posts](bug-poster-makes-posts-too-old.md).

**How it shows.** An object takes a post that is dated four minutes ahead, and is deleted and made again. Honest posts are `TOO_OLD` for those four minutes. None is lost or delivered twice.

**Cause.** A tombstone has room for one time, that of the latest key. No host's clock takes part.

| Design | Why not |
|---|---|
| Keep the keys in the tombstone | Up to 36 KiB would have to follow it through moves, standbys, backups and hosts of 0.4.0, which give a tombstone no body |
| Keep the span between the last past key and the first one ahead | A poster whose clock is ahead fills that span. The manual also promises `TOO_OLD` for all that is no newer than a forgotten key |
| Have the delete wait | One poster could hold up any deletion |

None was built.

**Test.** `PostFloodTest.orWereTakenByADeletedObjectOfTheName`, which is expected to fail.
