# Saves that waited for a dark standby held up the Java client's other saves

**Found by** the clients tester, a model. `survive: rack` saves took up to 4.8 s, where the client of 0.3.0 took 75 ms. It was never released.

**Cause.** [The window on states](../overload/save-burst-ends-session.md) counted each until it was answered, and not until it had arrived.

**Fix.** When saves have waited for 250 ms the client pings. The answer shows that all before it has been read, and those leave the window. Freeing them sooner would
send a burst faster than a sound host's disk takes it.

**Cost.** Beside stalled saves, others wait 250 ms for each 4 MiB of them, up to the 16 MiB that a host takes.

**Tests.** `BurstTest.savesThatWaitAtTheirHostDoNotHoldUpOthers`, which failed before, and `thoseThatAreStillOnTheirWayKeepTheirPlaces`.
