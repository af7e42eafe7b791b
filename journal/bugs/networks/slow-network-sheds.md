# A slow network sheds saves, and the largest states

**Open. Found by** model testers.

**How it shows.** With every host 400 ms late, 33 of 7,700 saves were `OVERLOADED`. Under 7 Mbit/s between clusters, a state of 4 MiB does not move.

**Cause** of the second. `Messenger` gives a large message a microsecond for each byte, and then sends it again. The client's attempt is not what fails, since [it takes late answers](../hosts/slow-answers-dropped.md).

**Built, and not kept:** three microseconds. In the simulator the state then moves at 3 Mbit/s. But a sender cannot tell a slow message from a lost one.
In a group of two, a protected save of that size whose first copy is lost took 15.2 s, where it takes 6.8 s, and so would end `UNKNOWN`. The receiver would have to report its progress, which is a new message between hosts.

**Not tried.** Anything for the shed saves. `Arrears` already leaves out two latencies, and the clients repeat such a save.

**Test.** `SlowLinkTest.soItDoesAtThreeMegabitsASecond` is expected to fail.
