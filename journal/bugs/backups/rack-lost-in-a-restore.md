# A rack that is lost during a restore seemed to keep the group closed for good

**Found by** the model that fixed [a rack that is away beforehand](restore-closes-with-a-rack-away.md).

**How it showed.** A restore closes the group, and a cluster with no spare then loses a rack. No cluster opens a session. The message and the docs named no way out but the rack's return.

**Wrong guess.** The first test demanded that the other clusters open meanwhile. That would break the promise that no game server is served until a restore is whole:
a trade could join a restored object with one that is not. So the wait is right.

**Fix.** The refusal and the docs name the ways out: a new host, rules that can be met, or abandoning the cluster. All of them worked already, and none had been tried.

**Cost.** None.

**Test.** `RestoreLimitsTest.aRackThatIsLostAfterTheClosingNeedNotReturn`, for each way. It replaces the first test, which was expected to fail.
