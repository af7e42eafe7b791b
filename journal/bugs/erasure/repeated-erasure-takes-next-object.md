# An erasure that is repeated as a new request erases the name's next object

**Found by** a review of the manual, which said so.

**How it shows.** A job erases Ann and dies before the answer. A new player takes the name. The job starts again, with a new session, and erases her too.

**Cause.** Take two runs. In one, the second call repeats the first. In the other, the new player has asked to be erased. Hosts get the same bytes at the same times, so the caller must say which object it means.

**Fix.** `…/erase` takes a look's `tag`, and goes by the generation in it. That rises with each creation and move, and not with a grant or a save. If it differs, or the tag is of another id or era, the answer is `STALE_EPOCH`, before any owner is asked to let go. At first a name that had never been erased was let through, and a model tester erased its next player after a plain delete.

A delete with `erase` could always be repeated safely, as it goes by a grant's epoch. But the caller must first take the object, which evicts the new player.

| Not taken | Why |
|---|---|
| The whole tag as the condition, as for an update | It fails whenever an owner saves, which a take makes it do. That is why the fix was first turned down |
| The generation of each object's creation, in its head | Exact, but every record pays for it, and an older host drops it |
| The time at which the wish was made | A game's clock would decide whether personal data stays |
| Refuse every erasure of a name that was erased before | The new player could then never be erased by that call |

**Cost.** An object that has moved since the look needs another look. The tag is refused until every host runs 0.5.1.

**Tests.** `EraseCallTest.anErasureWithATag…` and `anErasureUnderAnEpoch…`.
