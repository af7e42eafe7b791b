# A dead game server's session lasts while the voters keep restarting

**Open.** Found by the model that fixed [a bug beside it](bug-elections-put-off-leases.md), by reading, and then shown in the simulator.

**How it showed.** Three voters restarted in turn, each every 9 s. A killed game server's session was still live after 63 s. Without the restarts it ends.

**Cause.** The voters keep the sessions' clocks in memory, so each counts from its own start. An expiry needs a majority that has noted nothing for 11 s.

**Test.** `ElectionsTest.soItDoesThoughTheVotersKeepRestarting`, which is expected to fail.
