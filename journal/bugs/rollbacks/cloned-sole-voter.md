# A copy of a one-host cluster was a second cluster

**Found by** a review of the project's records. It was then shown in the simulator, in groups of two and three.

**How it showed.** A copy of the disk, started on another machine, got standing beside the original.

**Cause.** A sole voter elects itself, and standing went to any process of its cluster.

**Fix.** A sole voter sends its folder's lock with each request. A cluster that has heard another lock within a standing objects (`SoleVoters`), and at a cold start one objection is enough.
A mere refusal would not do in a group of three, where each copy needs only one other cluster.

At first only the leader's memory had the lock, so after an election the copy could be heard first. A model tester saw both save on real hosts.
A new lock is now logged before it is admitted (`SoleVoterMachine`), and a new leader counts it as just heard. Making every restarted sole voter outwait a new leader would need no log, but would delay a plain restart of the process.

**A wrong first version** answered the second process before noting its milestones. Neither then ever stopped, where 0.4.0 had stopped one after 3 s. Milestones are now compared first.

**Cost.** After a reboot or a move, a one-host cluster gets standing 22 s after its last request, or after the other clusters' last election. A restart of the process waits for nothing.

**Tests.** `SoleVoterCloneTest`. `norDoesACopyServeBesideAnOriginalThatIsCutOff` and `norInAGroupOfOne` are expected to fail.

## Why the rest cannot be fixed

What is left is a copy beside an original that exchanges no message with it or with any other cluster. Take three runs, which are the same until the disk is copied.

| Run | From then on | What is promised |
|---|---|---|
| 1 | The host runs on, and hears nobody | It goes on serving |
| 2 | The host loses power, and boots again | It reopens by itself |
| 3 | The host runs on as in 1, and an image of its disk boots as in 2 | At most one serves |

The original has the same memory, clocks and messages in 1 and 3. The copy and every other cluster have the same in 2 and 3: a device's image keeps the files' births and inodes, and a reboot changes the boot's id too.
So whatever keeps the first two promises serves twice in run 3.

| Group | The original serves in run 1 | So |
|---|---|---|
| One | For ever, as it has nobody to hear | No wait helps |
| Two | For ever, as it is half of the group | No wait helps |
| Three or more | It grants for one standing, and its `survive: rack` owners save until the isolation limit | The copy outwaits the standing, so they never both grant, and protected objects are safe. An owner of a `survive: rack` object can still save at the original |

Refusing both runs is possible, but gives up run 2. Every power cut would close a one-host cluster until an operator spoke, or in a larger group for 66 minutes.

## In 0.5.0

The argument above took a copy to be the same as its original after a reboot. Its hardware differs, and run 2 may ask a witness. So [one rule for cold starts](../../cold-starts.md) replaced `SoleVoters`, and both expected failures pass. The argument still holds for a copy with the same hardware ids.
