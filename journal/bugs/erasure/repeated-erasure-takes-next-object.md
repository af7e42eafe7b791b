# An erasure that is repeated as a new request erases the name's next object

**Found by** a review of the manual, which said so.

**How it shows.** A job erases Ann and dies before the answer. A new player takes the name. The job starts again, with a new session, and erases her too.

**Why `…/erase` cannot be mended.** Take two runs. In one, the second call repeats the first. In the other, the new player has asked to be erased. Hosts get the same bytes at the same times, so the caller must say which object it means.

**It can already.** A delete with `erase` goes by the epoch of a grant, whose state shows whose object it is. No repeat of it touches a later object. The manual now says so.

| Not built | Why |
|---|---|
| A look's tag as a condition of `…/erase` | It fails whenever an owner saves, so the caller must look again and judge the state. A take does that with no race |
| The time at which the wish was made | A game's clock would decide whether personal data stays |
| Refuse every erasure of a name that was erased before | The new player could then never be erased by that call |

**Test.** `EraseCallTest.anErasureUnderAnEpochSparesTheNextObjectHoweverItIsRepeated`.
