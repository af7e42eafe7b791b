# A restore made an erased player's partners LOST

**Found by** a model tester. The restore exited 0.

**Cause.** The erased line was left out with its decision, so sure parts found no decider.

**Fix.** `Settlement` finishes the transfers of all the saved lines before any is left out or loaded. A part is applied
only if the decider's line has the decision, and a letter goes only into its booking. Applying every sure part was
rejected, since another part may not be sure yet. A backup with envelopes is read once more. A moment still lacks an
erased object's decisions and letters. Its restore names those that would be `LOST`. A letter that had no booking yet goes
with its erased sender, so the restore of a backup names its receiver and needs `--force`.

**Test.** `SavedTransfersTest.soHasOneWhosePartnerIsLeftOutAsErased`.

## A later failure of the tester's script lost nothing

On an overloaded machine the script said that 34 of 48 players were `LOST`. None was, but they had no traded state. It starts the backup 2 s after the games, and counts every player without a trade as lost.

It was run again with a record of when each trade was sent and confirmed. The hosts shared one core with busy loops. Times are seconds from the games' start.

| Busy loops | The backup's cut | First trades confirmed | Players with no trade | Confirmed trades lost |
|---|---|---|---|---|
| 6, with the backup on that core too | 13.9 | 10.0 to 11.4 | 0 | 0 |
| 6 | 4.3 | 11.8 to 12.0 | 48 | 0 |
| 3 | 3.9 | 7.7 | 48 | 0 |
| 2 | 3.5 | After the cut | 48 | 0 |
| 1 | 4.8 | After the cut | 0 | 0 |
| 6, with the backup after every table's first trade | 9.3 | Before the cut | 0 | 0 |

So the script fails whenever the cut comes before a table's first trade. The fifth run met the bug's own trigger at all 24 tables: the backup had the trade only in the erased player, and both partners were restored with it.
The run that failed kept no record, so its cause is inferred from these. On six cores the script passes as it is.
