# Replacing a voter gave every dead game server a new lease

**Found by** the tester of [elections-put-off-leases](elections-put-off-leases.md), a model. That fix had caused it.

**How it showed.** A game server and a voter died together. The objects were free after 20 s, where 0.3.0 took 11.

**Cause.** Every voter began its clocks again at any change of voters, lest a majority of the new set miss the majority that had noted a renewal.

**Fix.** A voter does so only if that can happen. Three of five always meet a majority of six, and two of three one of four, so a replacement moves nothing. Shrinking from five voters to three [needed more](../ownership/shrink-renews-dead-session.md).
A new voter counts from when it knows its appointment to be committed.

**Cost.** None.

**Test.** `SessionsTest.replacingAVoterRestartsNoLease`.
