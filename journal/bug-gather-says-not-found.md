# After disks were put back, a saved name passed for a new one

**Found by** a review of the project's records. The manual admitted it.

**How it showed.** The runbook gathered a put-back cluster that had noticed nothing. A name that was saved since could be `NOT_FOUND`, so `create` started it empty.

**Cause.** A gathering loses no disk, so it records no loss. Only the operator knows better, and had no way to say so.

**Fix.** `cluster recover --put-back` is a rebuild that is marked as rolled back, just as when another cluster notices. So the runbook has one path: every class is doubted, and after `--keep-older` a name that may be missing is `LOST`.
Doubting at every gathering would make new names `LOST` in a cluster that has lost nothing.

**Cost.** One more command, and protected classes come from their standbys. A plain `--gather` on put-back disks is as wrong as before.

**What is left.** With both of two clusters put back, a model tester still saw `NOT_FOUND` on real hosts.

**Test.** `PutBackUnnoticedTest`.
