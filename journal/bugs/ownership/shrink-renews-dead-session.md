# When five voters became three, a dead game server got a new lease

Found by the second tester of [the voters' clocks](../hosts/starved-rack-evicts.md), a model. Five hosts lost a rack of two, and dead servers' objects were free after up to 22 s, where 0.3.0 took 11.

**Cause.** `Electorate.follow` began every clock again when a majority of the new voters could miss a majority of the old, as one of those may have renewed.

**Fix.** Any three of five meet every majority of the five. So each voter also gives a second figure, which the shrinking does not move, and the leader believes it only if every voter has answered.

**Cost.** Two more numbers for each overdue session in an answer. If one of the three is new or silent as well, the lease still begins again.

**Tests.** `SessionsTest.norDoesLosingTwoOfFive`, which failed before. `aRenewalThatOneOfTheThreeWhoAreLeftNotedIsOutwaited` guards the other side.
