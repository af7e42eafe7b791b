# A page that a power cut garbled before the first mark was taken for damage

Found by the model that made the store's checks strict again, at seed 374 of `StoreModelTest -Dstore.seeds=400`. CI runs 50.

**How it showed.** A new store lost power in its first writes, and came back as no sequence of its calls had left it: replicas were dropped as damaged. Nothing had been acknowledged.
The same window follows an upgrade, and there it dropped the replicas that the earlier release had written.

**Cause.** A batch proves that those before it had synced, but it writes their last page again, and a power cut may garble that. Recovery allows for this only where a mark has a copy of the page.
With no mark, or one of 0.3.0, it believed the proof.

**Fix.** Until a process's first mark has synced, its batches prove nothing. Nobody has been told of them by then, so bad bytes among them end the log, as a torn write does. The first batch after the mark proves them all.

| Not taken | Why |
|---|---|
| Forgive the last page of any log with no mark | A log of 0.2.0 has none, nor has one whose marks were deleted. Damage there would undo acknowledged writes |
| Write a mark before the first batch | One more sync at each start |

**Cost.** None: the same bytes are written, but for one flag.

**Tests.** `LogEndTest.norIsThatTakenForDamageBeforeTheFirstMark`, both cases of which fail without the fix. `StoreModelTest` passes 400 seeds.
