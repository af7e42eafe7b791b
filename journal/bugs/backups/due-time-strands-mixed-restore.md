# A restore passed its dry run, and then hung or left the group closed

**Found by** a model tester, on real hosts of 0.5.0: a backup with a due time closed a half upgraded group, which then refused that line for ever. Another had seen a restore into a cluster that could not save neither begin nor refuse in two minutes.

**Cause.** The dry run returned before the hosts were asked, and lines were checked only as they were put.

**Fix.** [One plan](../../one-plan-for-a-command.md) refuses all of these before any change, in a dry run too:

| Case | It was |
|---|---|
| Due times or closed classes, while a host is older than 0.5.0 | Refused with the group closed |
| A bad id, version or envelope in a file whose checksum fits | The same |
| Too few eras for both closings | The same, with no way out, by reading |
| A cluster that cannot save a class, is dark, or has too small a heap | Missed by the dry run. The first now waits 30 s, and not two minutes |
| A class to add whose saved rules cannot be met where its objects go | Added for good, and then refused |
| Saved rules that need `--force-rules` | Missed by the dry run |
| Another group's name whose first home here [cannot save it](small-cluster-stops-restore.md) | Awaited with the group closed, by reading |

The lines themselves are checked, as no manifest names the release that they need.

**Cost.** The last case takes a call to the directory for each object, but only for another group's backup, and only if some cluster cannot save one of its classes.

**What is left.** Hosts that fail after the closing still hold a restore up, and there is no cancelling: the old objects are partly gone by then.

**Tests.** `RestorePlanTest`.
