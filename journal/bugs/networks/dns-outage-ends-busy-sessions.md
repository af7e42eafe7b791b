# While DNS was silent, a busy game server lost its session

**Found by** the clients tester, a model, in 4 of 12 game servers, all of whose connections worked. It was never released.

**Cause.** A busy Java client renewed only on [a second connection](../overload/save-burst-ends-session.md), and each retry dialled a new one at another host. Python always renews on such connections.

**Fix.** Both clients wait 250 ms for a new connection, and then renew on one that they have. Also, for hosts and Java clients a name keeps its last addresses
while the resolver fails or is silent. Python now waits for a slow resolver, where it gave up after a second.

**Wrong guess.** The last addresses alone looked enough, but a full table of connections or a port at its limit does the same.

**Cost.** A name that is withdrawn is still dialled at its last address, where whoever answers must show who it is.

**Tests.** `BurstTest.aBusyClientThatCanMakeNoNewConnectionRenewsOnThoseThatItHas`, two in `LookUpsTest`, and two in `test_client.py`.
