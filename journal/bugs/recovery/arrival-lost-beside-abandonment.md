# An object on its way to kept older copies was `LOST` when a third cluster was abandoned

**Found by** [seed 999596](../../disasters-beside-outages.md), which replays at 49efd558. It was not tried on real hosts.

**How it showed.** An object left for a cluster that was then rebuilt, with `--keep-older`. Its sender still carried the state, as nobody had claimed it since.
A third cluster was abandoned, and the next claim marked the object `LOST`, for good. No client had been granted a later state.

**Cause.** The rebuilt cluster may have forgotten that the object came, and that it went on to the abandoned one. So the carried state may be older than the operator agreed to.
`Fate` had only two answers for it, kept or lost. A copy at the rebuilt cluster is in the same doubt, and waits for a second `--keep-older`.

| Option | Outcome |
|---|---|
| Keep the state whatever was lost since | Not built. The word would cover losses that had yet to happen, which was [a bug before](keep-older-covers-later-losses.md) |
| Install every carried state when the word is given | Not built. The rebuilt cluster does not know what is on its way, so every sender would scan, and a loss in between would still do it |
| **A third answer, `HELD_BACK`, until the word is later than every loss** | Kept. It is the test that `Verification` makes of a copy |

**Fix.** Claims, look-ups and backups are refused with the command to run, and where. `Losses.fate` itself refuses, so that no caller can forget to. A restore is not held up: it treats the state as kept.
The dry run of the abandonment and `status` name the command too. They cannot know whether any such state exists, so they ask for the word after every later loss of that class.

A loss from before the word now keeps the state as well. If the receiver itself is written off, the object is `LOST` as before.

**Cost.** That command once more, and no backup of the class until then if such a state exists. A host of 0.4.1 still marks the object `LOST`.

**Tests.** `KeptArrivalTest.afterALaterAbandonment…` and `aBackupDoesNotCall…`, which fail with the old rule, and `FateTest`.
