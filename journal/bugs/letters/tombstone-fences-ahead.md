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

**Tried later:** [all 2,048 keys in the head](../../../experiments/all-keys-ahead/README.md). The honest post is then taken. But in the simulator the largest packet of a handover with twelve such tombstones grew from 15 to 444 kB, and each grant of the name's next object from 1.3 to 37 kB.
Hosts send up to 128 heads at once, and count none against a budget. That would be 4.7 MB, more than the largest state, from a certificate that may only post. Released hosts would carry them too. Less room cannot do, by [the proof for floods](flood-ages-posts.md): the keys are random, and each may be repeated. So it stays, for it costs only a refusal that names its way out.

**Cost.** Such a head is 18 bytes longer for each key, until the name's next post.

**What is left** belongs to [`flood-ages-posts`](flood-ages-posts.md): more than 64 such keys. An erasure keeps none, and neither does a restore or import of the deleted name.

**Tests.** `PostFloodTest.orWereTakenByADeletedObjectOfTheName` and `InheritedPostKeysTest`.
