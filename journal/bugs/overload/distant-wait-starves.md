# A distant `wait` starved on an object that three clusters wanted

**Found by** the tester of the moves' fixes, a model. In the simulator, two clusters 20 ms apart each held the object for 400 ms in turn, and a third, 300 ms away, got `OWNED` at the end of its wait.

**Cause.** Those left behind by a move followed the object and queued again. The near cluster always got there first.

**Fix.** The answer that moves an object names the claimants that still wait, in order. The new home keeps their places for 1.5 s, as it does for one that is asking again.

**Not taken.** Ordering a line by how long each claim has waited. The object can leave again before the distant claimant has reached it.

**Cost.** One optional field, which older hosts ignore; their lines start afresh. A waiter that gives up during a move holds the next one up for 1.5 s at most.

**Test.** `DistantWaitTest`.
