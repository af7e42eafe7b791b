# Without TLS, a caller that knows only addresses believes whoever answers there

**Open, and no fix is possible.** It is what is left of [a client that wandered](bug-client-wanders-to-other-group.md) and of [a blank host that did](bug-K10-blank-host-joins-foreign-group.md),
as the models that fixed those saw.

**The two runs.** In one, a new game server of the staging group names three seeds, of which two are down. In the other, a new game server of production names the same three, two are down,
and the third address has passed to staging. Every byte that either side sends or gets is the same. The first must be served, or any outage of two seeds stops new game servers; so the second is too.
The same holds for a blank host, and for each new session of a client of 0.3.0 or on HTTP, whose request to open one names no group.

**What tells them apart** is something that the caller was given besides addresses. With TLS that is the group's authority, and a host listens beyond loopback without TLS only under `--insecure`.

**Test.** `StrangerTest.butNotIfItIsAStranger`, expected to fail, stands beside `oneSeedWillDoIfTheOthersAreSilent`, which is the first run.
