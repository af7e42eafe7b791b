# The largest states never crossed a slow link in time

**Found by** a tester, a model, as a lead from reading; then shown in the simulator.

**How it showed.** With 3.5 s for 4 MiB between two clusters, a `survive: cluster` write was never acknowledged, and a move took several tries.

**Cause.** A cluster request had 2.5 s and two round trips, whatever it carried. Each repeat sent the state again.

**Fix.** `Messenger` gives any message over 512 KiB a microsecond more for each byte. A caller cannot know how large the answer is, so a small notice goes ahead of a large one.

**Left.** Below about 7 Mbit/s the largest state still outlasts a client's attempt of 5 s.

**Cost.** A call with such a message to a silent host is given up as much later: 4 s at most for a state.

**Test.** `SlowLinkTest`.
