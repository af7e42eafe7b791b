# An erasure ended while a host that had the state was down

**Found by** a model tester, on real hosts, while the link to that host's cluster came and went.

**Cause.** The command counts a cluster's hosts in one request, and lists those that answer in the next. A dark cluster counts none. If it was back in between, any hosts passed for all.

**Fix.** A cluster that was dark, or counted none, is awaited. It costs one more poll.

**Test.** `ErasureTest.noNumberOfHosts…` has the rule. The race needs the tester's flapping link.
