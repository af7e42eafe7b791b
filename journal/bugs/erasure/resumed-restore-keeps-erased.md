# A restore that was run again kept an object that it said it had left out

**Found by** a model tester, twice on real hosts, and once with 0.4.0.

**How it showed.** A restore of another group's backup stopped after it had put Ann. That group then erased her. The second run exited 0 and counted her as left out, but she was served.

**Cause.** The archives' lists only filtered what a run read. A run of the same name keeps what earlier ones have put, and [the name](../backups/resumed-restore-keeps-first-options.md) did not say what was left out.

**Fix.** It ends in a digest of those ids, if there are any. A run whose name differs only in that replaces the unfinished restore, and puts everything again in a new era. That needs no further option, even for a part of a backup.

**Not taken.** Sending the ids as deletions. Hosts keep a record that the restore has already rewritten.

**Cost.** Such a run uses an era. The command of 0.4.0 can replace a restore that leaves objects out, but not finish it. One that it began with `--revive-erased` needs `--force` to finish, as a second model tester found.

**Test.** `ResumedRestoreTest`.
