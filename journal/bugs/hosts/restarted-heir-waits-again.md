# An heir that restarted outwaited a dark cluster again

**Found by** reading, after [one protected object missed its 30 s](../../final-check-0-4-0.md) while the heir had faults of its own. That run was not traced, so this is only its likely cause.

**How it showed.** In the simulator, the heir's hosts restart 12 s after a dark cluster's retirement. Its protected object was granted after 34.5 s.

**Cause.** An heir waits 22 s for the dark cluster's standing to end. No clock counts across a restart, so each process counted from its own start.

**Fix.** The wait is over once any leader has outwaited it. A leader tells its hosts with their leases, and other leaders when they ask about the dark cluster's silence (`LapsedStanding`).

**Cost.** `SilenceReply` has a new field, which 0.4.0 neither sets nor reads. A leader asks once in 5 s, so a restarted heir can take that much longer than 22 s.

**Left.** By reading: if the cluster answered when it was retired and went dark later, more than half of the others must have given it nothing for 22 s. A new leader cannot vouch for its predecessor, so an election there begins that count again.

**Test.** `RestartedHeirTest`.
