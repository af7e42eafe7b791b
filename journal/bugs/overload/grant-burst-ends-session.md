# A burst of large grants held leases up, and every object was lost

**Found by** the follow-up tester, a model. 60 grants of 1 MB over 5 MB/s cost a game server the 50 objects that it held.

**Cause.** A host has one queue for each connection, and a lease waited behind the grants.

**Fix.** Renewals take a second connection: see [its sibling](save-burst-ends-session.md). Clients of 0.3.0 are not helped.

**Cost.** As there.

**Tests.** `BurstTest.renewalsDoNotQueueBehindSavesOrGrants`.
