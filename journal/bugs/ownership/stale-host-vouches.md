# A host that was out of touch vouched for disks that were put back

**Found by** a review of the project's records. It was then shown in the simulator.

**How it showed.** In a group of two, one voter was cut off. The cluster was retired, and its other hosts put back to the moment of the cut. It granted again.

**Cause.** Any memory of standing ended a cold start, however old, whether the leader had it or was told of it.

**Fix.** A standing that still runs does so. One that is over counts only in a process that saw it run, and only while no majority of the voters of that time has restarted (`Continuity`). It still dates the isolation limit.
Changing only what a restarted host is told would not do, since the stale host may be elected.
At first a leader that alone had restarted kept its cluster closed, as a model tester showed. A voter that ran on, and hears that leader, now vouches to it.

**What that missed.** A model tester showed on real hosts that an owner from the snapshot could still read and save, and that looks were answered. Only grants went by the new rule.
Saves, renewals, looks and milestones now do too, in a group of any size, and the older notion of knowing of any standing is gone. A check of the disks that passed at a process's start is forgotten once there is standing, or it would serve the next cold start.
A host in doubt asks the voters, as only they can vouch. A host of 0.4.0 is believed, as its own release believes it.
That made a new bug, which a model tester found: restarts added up over a whole cut, so voters that rebooted and were replaced one at a time ended every session. A voter that may vouch now counts anew at each renewal of its lease (`OneHostsFaultTest.soDoOwnersWhile…`).

`ColdStartTest.aHostThatRanOnVouches…` kept the voters off for longer than a standing, which now looks like this bug. It restarts them at once instead, and `onceItsStandingIsOver…` is the old case with its new outcome.

**Cost.** If most voters restart together and stay away for a standing, while no other cluster answers, the owners lose their sessions even though some host ran on. A group of two then takes `--current`.

**What is left.** Disks from when the cluster was alone, and a put-back that is over within one standing, while no cluster that knows better is in reach. Both are [`rolled-back-disks`](../rollbacks/rolled-back-disks.md).

**Tests.** `ColdStartTest.norDoesOneThatWasOutOfTouch…`, `norDoesItLetAnOwner…` and `votersThatAllRanOn…`.
