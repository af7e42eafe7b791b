# Data of early releases lacks facts that no later one can recover (open)

**Found by** the promises, which list three cases. For each, two runs leave the same bytes and need different answers. This is from reading; no fix was built.

| Case | One run | The other | So |
|---|---|---|---|
| [A backup from before 0.3.1](backup-records-no-losses.md) | An object is lost with its cluster | Its owner deletes it just before that loss | Neither backup has a line for it, and the group that knew may be gone. A restore is refused unless nothing was ever lost, or `--force` is given |
| [A false mark of 0.2.0](../recovery/false-finished-mark.md) | A standby lacks a minted object because the copying never reached it | It lacks it because it was deleted and forgotten | Only the dark holder knows, so the object is `UNAVAILABLE` until that returns or is abandoned |
| Two handovers that 0.3.1 interrupted | The object never left its home | It left, was saved elsewhere, and came back | The records that are left are alike. Serving the older one could undo saves with nobody's consent, so it is `LOST` |

No answer is wrong without an operator's `--force`.
