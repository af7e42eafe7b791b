# A dead game server's session lasted while the voters kept restarting

Found by the model that fixed [a bug beside it](elections-put-off-leases.md), by reading, and then shown in the simulator.

**How it showed.** Three voters restarted in turn, each every 9 s. A killed game server's session was still live after 63 s.

**Cause.** The voters keep the sessions' clocks in memory, so each counted from its own start. An expiry needs a majority that has noted nothing for 11 s.

**Fix.** For a lease after it starts, a voter asks the others about each session that it has not heard renewed (`Recollection`). It takes over the silence that a majority attests, and can pass that on in its turn.

**Two traps.** A note may still be on its way to a second voter when the first forgets its own, and the second is asked. So a note now carries the runs that its voter knows of, and only those that agree make a majority:
whoever answers the new run can no longer complete a quorum with the old. A change of voters opens the same gap, so only the time with just these voters is passed on, and any change voids it.

**Not taken,** on paper. Logging that a session is overdue makes its next renewal need a leader, just when [it must not](starved-rack-evicts.md). Clocks on disk cost a sync for each renewal, and a disk may be an old copy.

**Cost.** Up to 22 small polls after a restart. If most voters are down at the same moment, nobody remembers and every lease begins again, as owners could not renew then either.

**Tests.** `ElectionsTest.soItDoesThoughTheVotersKeepRestarting`, which failed before. `SessionsTest.aVoterThatRestartsLearnsOfARenewalThatItForgot` guards the other side.
