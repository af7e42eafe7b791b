# A restore just after `cluster recover` did not wait for the old leases

**Found by** one of the backup, combinations and follow-up testers, all models.

**How it showed.** With a long `session-ttl`, a restored object was granted while its old owner still believed that it had it.

**Cause.** A recovery empties the table of sessions, and the restore only counted that table. `session end` made the same mistake.

**Fix.** `Sessions.mayHaveOwners` says yes until the recovery has been outwaited. `session end` waits as long.

**Cost.** Up to one lease more of waiting.

**Tests.** `AcrossARestoreTest.theLeasesThatARecoveredClusterForgotAreWaitedFor`, and `SessionsTest.afterARecovery…`.
