# The backup command of 0.3.0 dropped the losses of an upgraded group

**Found by** the tester of the operator's tools, a model, twice of two on real hosts.

**How it showed.** Every host had 0.3.1, and an older `tenure backup` exited 0. After its restore, players that had been `LOST` at the cut, and started again since, were `NOT_FOUND`.

**Cause.** The host did not ask whether its reader could record losses.

**Fix.** The command says that it can. A group that has losses refuses one that does not, and names the way out.

**Older backups.** A backup that 0.3.0 has already made has no word of what was lost, and nothing can supply it. In 0.3.1, `restore` only said so. Since 0.4.0 it is refused without `--force` if the group had begun an era,
and the old command is always refused. The manifest does not say why the era began, so a backup that merely follows a restore is refused too. A name that was deleted at the cut, and one that was lost, leave the same backup, and the same record once they are started again.

**Cost.** In a group that has abandoned or given up anything, the machine that takes backups must be upgraded with the hosts.

**Tests.** `OlderCommandsTest`, and `ReleasedDataTest.aBackupThatDoesNotSayWhatWasLostNeedsForce`, on a backup that 0.3.0 made after an abandonment.
