# A running client moved to another group, and saved there

**Found by** the clients tester, a model. A dead host's address passed to a staging group. About a third of the players came back empty, and their saves were acknowledged by the wrong group.

**Cause.** Nothing said who was answering. The client kept its seeds for ever, took any routes, believed any `SESSION_EXPIRED`, and opened its next session anywhere.

**Fix.** A ping's answer names the group and the cluster. In both clients a connection carries only pings until that is the client's own: what most seeds say at first, and then what the first lease said. Hosts of earlier releases name nothing, and are accepted until the cluster reports level 2; meanwhile a lease's mint prefix must name the group.

**Tried.** Hosts in no group had no vote at first. The widened simulator then had a spare cluster's game server pick the one stranger among its seeds.

**Cost.** A round trip for each connection, and at `connect` up to 1.5 s if silent seeds leave no majority. Game servers must connect anew to a group that was founded again. Clients of 0.3.0 and on HTTP can still open a session in another group, and a new client believes a stranger if no seed of its own answers.

**Tests.** `StrangerTest`, `WrongClusterTest.aPingIsAnsweredWithTheGroupAndTheCluster`, and two in `test_client.py`. The simulator's stranger now serves game servers.
