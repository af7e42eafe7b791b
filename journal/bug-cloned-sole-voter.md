# A copy of a one-host cluster was a second cluster

**Found by** a review of the project's records. It was then shown in the simulator, in groups of two and three.

**How it showed.** A copy of the disk, started on another machine, got standing beside the original.

**Cause.** A sole voter elects itself, and standing went to any process of its cluster.

**Fix.** A sole voter sends its folder's lock with each request. A cluster that has heard another lock within a standing objects (`SoleVoters`), and at a cold start one objection is enough.
A mere refusal would not do in a group of three, where each copy needs only one other cluster.

**Cost.** After a reboot or a move, a one-host cluster gets standing 22 s after its last request. A restart of the process waits for nothing.

**What is left.** A group of one. A leader keeps the lock in memory, so after an election the copy may be heard first. Both then serve until their work differs.

**A wrong first version** answered the second process before noting its milestones. A model tester showed on real hosts that neither then ever stopped, where 0.4.0 had stopped one after 3 s. Milestones are now compared first.

**Test.** `SoleVoterCloneTest`.
