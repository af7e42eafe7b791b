# A partial restore made objects `LOST` that it did not list

**Found by** a model tester. Release 0.4.0 has it too.

**How it showed.** Players traded in threes while `restore --ids` put the first of each three back. It exited 0, and 2 and 10 of the 32 others were `LOST` in two runs. With 0.4.0, 30 were.

**Cause.** Closing the group stops the couriers with atomic writes half applied. The restore then replaced the decider, and its decision with it.
A part that was sure took the decider for lost, and one that was not yet sure was dropped. `Settlement` finishes the backup's transfers, and nothing finished the group's.

**Fix.** Every turn in which a restore may replace a record goes through `Decisions`. If the record has a decision, the other objects apply their parts first, unless their classes are restored whole.
The decision stays until all have, so a restore that is broken off tells them again.

| Option | Why not |
|---|---|
| Carry the decision into the restored envelope | A decider that the restore deletes has none |
| Let a sure part apply itself after a restore | The part that is not sure is still dropped, which can double an item between two unlisted players |
| Let the command find and settle the live parts | It would read every class while the group is closed |

**Left.** It needs 0.4.1 on every host. A decider whose state is damaged tells nobody, and a part that was in the middle of a move when the group closed is not told.

**Test.** `RestoredDeciderTest`, whose four cases all showed `LOST` before the fix.
