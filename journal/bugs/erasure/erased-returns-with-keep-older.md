# `--keep-older` served objects that were erased since the snapshot

**Found by** two testers, models, on five real clusters, in three runs.

Objects with `survive: rack` were snapshotted in one cluster and then erased, so that most directory keepers had their marks. That cluster was put back, and told `--keep-older`. All eight that were erased there were granted with their old states, and a later backup had them. Eight that were erased in another cluster stayed away, unless that was abandoned too. Protected objects stayed erased. With the snapshot taken after the erasures, none returned.

**Cause.** Only restores asked the directory for marks. Verification did not.

**Fix.** Before an older copy with a state is kept, `Directory.hasErased` asks the keepers. A mark counts if it is later than the copy's own, and is not from an era before the copy's generation. The minted id is then `NOT_FOUND`. The name is `LOST`, like any older tombstone, since it may have been used again.

Reading for other places that keep an older state found a second one: `Salvage` goes on from what a sender still carries, if it never heard that the object had arrived. The test failed there too, and it now asks the same question.

| Not taken | Why |
|---|---|
| Count a mark of any era | An object that was started again after a loss lacks the mark, so a second `--keep-older` would drop it |
| Put the mark into the new tombstone | It would then count against every backup of the name, [as it once did](erased-returns-after-abandon.md) |
| Compare the mark with the time of the copy's last write | Those are two clusters' clocks |

**Cost.** One look at each keeper for each kept state, beside the survey of every cluster that it needed already. Without a majority of its keepers the object is `UNAVAILABLE`.

**Later, in 0.5.1.** Until its first claim, `object show` and a backup still had a state that a sender carried. Both now ask the same question.
And if the keepers of the mark were put back too, nothing knew of the erasure. `--keep-older --archive` now tells the directory of all that the archive lists, before anything is served. The list had only hashes, by which no keeper can be found, so each of its files now holds its name.
Erasing such objects again afterwards was not taken: they would be served meanwhile.
The first version left out minted ids that were already deleted when they were erased, and a model tester had 5 of 5 served again. They count now, and so does `TENURE_ARCHIVE`.
That dropped an object whose id an operator had erased *before* it was minted, as the list could not tell the two. Hosts now [know whether an id is spent](../recovery/set-aside-beside-old-hosts.md#that-of-a-deleted-minted-id-could-not-be-erased), and the list says so. While any host is older, the id still counts as deleted. `PutBackEraTest.aMintedObjectIsKept…` has both.

**What is left.** A game's erasure is in no archive's list. If every keeper of its mark is put back, all that is left has the same bytes as in a run with no erasure, so no fix exists without a record outside the group. Nor does a list of 0.5.0 give names.

**Tests.** `KeptErasureTest`. Its first two failed before the fix, and the others hold the rule's two limits. `ForgottenErasureTest` has the later cases, and the one that is left as an expected failure.
