# An export through a load balancer could miss an added cluster

**Found by** a model, from reading [the fix before](export-misses-handed-over.md). It was not seen on real hosts.

**Cause.** The host that passes a page on catches up with its server, so that its next list of clusters is current. Behind a balancer the next list may come from a
host that is still behind.

**Fix.** A page states the version, and the command takes no list of clusters that is older than a page that it has seen.

**Cost.** One key in the answer. The command waits while it is led to a host that is behind.

**Test.** `WholeAnswersTest.aClusterThatOnlySomeHostsBehindABalancerKnowOfIsListed`.
