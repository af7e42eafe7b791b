# A repeated erasure can erase the name's next object

**Open.** It loses acknowledged saves. **Found by** a tester, a model, on one cluster of four real hosts with the default settings: 4 of 16 names, those whose primary died, in three runs of three.

1. `…/erase` succeeds, and its answer is lost.
2. Another game makes the name anew, saves and releases.
3. The shard's primary is killed.
4. The first caller repeats its call under the same `request`. The new primary refuses it as a possible late copy, and gives a position to repeat it with. The caller does so, as it must, and the new object is erased.

Without step 3 the repeat is `STALE_EPOCH`, 16 times of 16.

**Cause.** A claim that is dated anew says that its session has not ended it. That is true of a grant, which only its session ends. But [an erasure](erasing-in-one-call.md) ends itself. By reading, a caller that dates each attempt by its latest renewal meets no refusal at all, and `history erase` does so.

**Not yet tried.** Keep the last erasure's session and request with its mark, and carry both into the name's next object.
