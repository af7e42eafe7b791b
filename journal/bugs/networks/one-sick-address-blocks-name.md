# One sick host behind a name kept new clients out

**Found by** the clients tester, a model, twice of two on real hosts.

**How it showed.** A game server's only seed was a name with five addresses. With the first host cut off, the Java client could not connect; with it paused, the Python client could not. Four hosts served.

**Cause.** Java went on to a name's next address only when a connection closed, and a host that refuses sessions keeps it open. Python began every connection at the first address.

**Fix.** Until it has routes, a client that is told `UNAVAILABLE` hangs up on idle connections to names with several addresses. Python now starts each connection at the next address, as Java did.
Asking the refusing host for routes was the first idea, but a blank host has none. A balancer behind one address is not covered: the client cannot see that there are others.

**A regression.** The first version counted connections to choose the address. A second tester, a model, showed that a resolver that turns two addresses at each answer cancels that, and half of new Python clients never connected.
Both clients now go on from the address that they last began at (`test_each_dial_goes_to_another_address…`, which failed before; Java was never seen to fail).

**Cost.** While a whole cluster refuses sessions, a new client with such a seed connects again at each try, a few times a second at most.

**Tests.** `RoutesTest.aNameIsDialledAgainIfItLeadsToAHostThatOpensNoSession` and `test_one_sick_address_of_a_name_keeps_no_client_out`, which both fail without the fix.
