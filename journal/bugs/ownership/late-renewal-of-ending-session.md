# The voters renewed a session that the leader had just decided to end

**Found by** the tester of [starved-rack-evicts](../hosts/starved-rack-evicts.md), a model. That fix had caused it.

**How it showed.** A renewal that came 11.1 s late, at a host that was cut from the leader, was given a whole lease. Half a second later another session had its object.

**Cause.** A voter that had called a session lapsed still renewed it until the end reached its log. That relied on a client's duty to ignore a late renewal, which only the binary protocol's page states.

**Fix.** A voter renews no session that it knows to have been silent for so long. Only a leader can.

**Cost.** None.

**Test.** `SessionsTest.theVotersDoNotRenewASessionThatTheyHaveCalledLapsed`.
