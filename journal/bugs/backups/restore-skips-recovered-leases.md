# A restore just after `cluster recover` did not wait for the old leases

**Found by** one of the backup, combinations and follow-up testers, all models.

**How it showed.** With a long `session-ttl`, a restored object was granted while its old owner still believed that it had it.

**Cause.** A recovery empties the table of sessions, and the restore only counted that table. `session end` made the same mistake.

**Fix.** `Sessions.mayHaveOwners` says yes until the recovery has been outwaited. `session end` waits as long.

**Cost.** Up to one lease more of waiting.

**Tests.** `AcrossARestoreTest.theLeasesThatARecoveredClusterForgotAreWaitedFor`, and `SessionsTest.afterARecovery…`.

## Is the wait for the first session right?

The script that had shown this bug later gave no verdict, since no session opened in the time that it allowed after the rebuild: first 15 s, then 40 s. It sets `session-ttl` to 40 s.

| `session-ttl` | From `cluster recover` to the first session, on real hosts | Runs |
|---|---|---|
| 10 s, the default | 11.1 s | 1 |
| 40 s | 44.1 s | 2 |

**It is right.** That is one lease, plus the tenth that clocks may differ by. The promise is that objects are free one lease after a rebuild, and a lost leader may have renewed a session just before it.
A survivor may also have forgotten a grant, so no record says which objects are free sooner. `Aftermath` therefore opens no shard until then.

Sessions could open earlier, as soon as the new seat is recorded. That was not taken: they could do nothing, and a game server that is refused a session can go to a cluster that serves.

Allowed 60 s, the script passed with the restore and without it: the old owner had stopped by the next grant. Only the runbook was at fault, as it gave the wait in seconds and did not name the setting.
