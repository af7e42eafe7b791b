# After its cluster is added again, a live session's claims are told that it has expired

**Open. Found by** the core tester, a model.

**How it shows.** A cluster is retired, and added again within the minute that its sessions have left. An older session still renews and saves, but its claims get
`SESSION_EXPIRED`, which is promised only for a session that has ended. The Java client believes it, and ends the session with all that it holds.

**Cause.** The cluster has a new seat, and a session's id names the old one. `Grants.admit` refuses a session of another seat as expired, while `ClusterSessions.requireSeat`
renews it for the rest of the minute.

**Way out.** Save, and open a new session.

**Attempts.** No fix was written. The tester saw the same answer after a give-up and after a rebuild; those were not traced, and have no test.

**Tests.** `AddedAgainTest.itsClaimsAreNotToldThatItHasExpired` is expected to fail. `itStillRenewsAndSaves` shows that the session lives.
