# A certificate with a new right could activate, but not renew

**Found by** a model tester, on real hosts. Under the same name, renewals and closes were `FORBIDDEN`, so the session lapsed.

**Cause.** The first fix missed `ClusterSessions`, which still compared the whole principal.

**Fix.** It uses `Session.belongsTo` too. [`new-rights-evict`](new-rights-evict.md) has the mechanism and its cost.

**Test.** `SessionOwnerTest`.
