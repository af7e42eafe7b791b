# After disks were put back, a saved name passed for a new one

**Found by** a review of the project's records. The manual admitted it.

**How it showed.** The runbook gathered a put-back cluster that had noticed nothing. A name that was saved since could be `NOT_FOUND`, so `create` started it empty.

**Cause.** A gathering loses no disk, so it records no loss. Only the operator knows better, and had no way to say so.

**Fix.** `cluster recover --put-back` is a rebuild that is marked as rolled back, just as when another cluster notices. So the runbook has one path: every class is doubted, and after `--keep-older` a name that may be missing is `LOST`.
Doubting at every gathering would make new names `LOST` in a cluster that has lost nothing.

**Cost.** One more command, and protected classes come from their standbys. A plain `--gather` on put-back disks is as wrong as before.

**What that missed.** With both of two clusters put back, a model tester still saw `NOT_FOUND` on real hosts. The first one's directory was made whole from the second's, which was as old, and then the second's from that. Protected objects pass between standbys in the same way.
So if only the word shows a put-back, and another cluster has had any loss, every directory entry counts as possibly lost, and so do the records of every seat that has ended (`Rebuild.spread_tables`).

| Option | Why not |
|---|---|
| Count only losses since the snapshot | By the time of the word, the cluster has learned the later versions, and may have restarted again |
| Count only other put-backs | A cluster that is rebuilt after a fire takes its directory from the old disks too |
| Do so after every put-back | One that is noticed stops before it passes anything on. New names would be `LOST` for nothing |

That costs `LOST` for every new name, also where the other loss was long before.

**Test.** `PutBackUnnoticedTest`.
