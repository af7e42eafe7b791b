# An owner on HTTP was never told that its class had been protected

**Found by** four testers of different parts, all models, each by itself. It held a `survive: rack` object, the class was protected, and its cluster was retired. The heir granted the object after 22 s, while the old owner's renewals went on succeeding.

**Cause.** The heir trusts that owners of a protected class stop when standing ends. A grant says so only if the class was protected by then. The binary lease lists such classes, and the HTTP answer left the list out.

**Fix.** HTTP answers carry the list, the mint prefix and the level. That helps no game server that is already written, so a session also stores which classes were protected when it opened. Grants in those always say `needsStanding`, even at a host that lags. If any other class is protected, the HTTP lease is cut to the standing. Protecting a class is refused until the joined clusters run 0.3.1.

**Tried.** Revoking the earlier grants was ruled out on paper: the leader, which renews, does not know them.

**Cost.** Such a session, and an HTTP session from before the upgrade, loses its `survive: rack` objects too when cut off. That is [open](../upgrades/older-http-session-evicted.md). New optional fields in the session table and the lease.

**Tests.** `ProtectedWhileHeldTest.anOwnerOnHttpStopsBeforeTheHeirGrants` and `noClassIsProtectedWhileAHostWouldNotTellItsOwners`. Half of the seeded simulator's game servers now know only HTTP's rule.
