# A host that missed the end of a restore expired the sessions opened after it

**Found by** the core tester, a model, first in a random storm and then by script: 176 of 176 renewals at the stale host. Release 0.3.0 does the same.

**How it showed.** One host was cut off while a restore had the group closed, and the restore ended without it. It answered `SESSION_EXPIRED` to sessions that lived, and a client gives up all its objects at that. No data was lost.

**Cause.** `ClosableSessions` concluded from this host's own configuration that a restore had ended every session. It allowed for being one version behind, and no more.

**Fix.** That answer rests on the configuration's version, as `NOT_JOINED` does, so it is given only once the version is confirmed as the latest. Renewals and calls on objects share the one refusal.

**Cost.** During a restore, an old session's refusal waits for the controller and the other clusters. Where they are out of reach it is `UNAVAILABLE`, and the lease runs out by itself.

**Test.** `AcrossARestoreTest.aHostThatMissedItsEndDoesNotEndTheSessionsAfterIt`, which failed before. The case after it holds that a host that is up to date still says so at once.
