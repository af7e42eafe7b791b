# A name's next object refused posts until a time that lay ahead

**Found by** a review of [the fix for floods of posts](poster-makes-posts-too-old.md).

**How it showed.** An object took a post that was dated four minutes ahead, and was deleted and made again. Honest posts were `TOO_OLD` for those four minutes.

**Cause.** A tombstone kept one time, that of the latest key.

**Fix.** Its head also keeps the latest 64 keys that are dated ahead, and the fence below them. The next object moves them into its envelope at its first post.
Until then the old number stands, so a host of 0.4.0, a backup or an import that drops the keys only refuses more. Keys whose number has moved since are ignored, and an import that fences the name clears them.

| Not taken | Why |
|---|---|
| All 2,048 keys, as the tombstone's body | A record with a body needs disk room here and at a standby, and deletions must work on full disks |
| The span between the last past key and the first one ahead | Two posts close it |
| Have the delete wait | One poster could hold up any deletion |

**Cost.** Such a head is 18 bytes longer for each key, until the name's next post.

**What is left** belongs to [`flood-ages-posts`](flood-ages-posts.md): more than 64 such keys. An erasure keeps none, and neither does a restore or import of the deleted name.

**Tests.** `PostFloodTest.orWereTakenByADeletedObjectOfTheName` and `InheritedPostKeysTest`.
