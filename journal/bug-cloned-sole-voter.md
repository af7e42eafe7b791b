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

**What is left.** A group of one, and an original that is cut off from the others. To them that looks like a reboot, and to the original like their going dark, through which it must serve.

**Tests.** `SoleVoterCloneTest`. `norDoesACopyServeBesideAnOriginalThatIsCutOff` is expected to fail.
