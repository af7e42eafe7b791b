# A host that was out of touch vouched for disks that were put back

**Found by** a review of the project's records. It was then shown in the simulator.

**How it showed.** In a group of two, one voter was cut off. The cluster was retired, and its other hosts put back to the moment of the cut. It granted again.

**Cause.** Any memory of standing ended a cold start, however old, whether the leader had it or was told of it.

**Fix.** A standing that still runs does so. One that is over counts only in a process that saw it run, and only while no majority of the voters of that time has restarted (`Continuity`). It still dates the isolation limit.
Changing only what a restarted host is told would not do, since the stale host may be elected.
At first a leader that alone had restarted kept its cluster closed, as a model tester showed. A voter that ran on, and hears that leader, now vouches to it.

`ColdStartTest.aHostThatRanOnVouches…` kept the voters off for longer than a standing, which now looks like this bug. It restarts them at once instead, so the host that ran on is still active.

**Cost.** If most voters restart and stay away for 20 s while the only other cluster is dark, it takes `--current`.

**What is left.** Disks from when the cluster was alone vouch for themselves. So does a put-back that is over within one standing.
A model tester showed on real hosts that an owner from the snapshot can still save.

**Tests.** `ColdStartTest.norDoesOneThatWasOutOfTouch…` and `votersThatAllRanOn…`.
