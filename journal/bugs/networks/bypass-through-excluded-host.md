# New states passed a host that a strict rule excludes

**Found by** a model tester, on real hosts. It came from [sending replication around a lost route](one-link-stops-all-saves.md).

**How it showed.** Under `host != h4`, two other hosts lost their link. After 7 s, h4's heap held 315 new states.

**Cause.** The third host of a bypass was drawn from all that were up.

**Fix.** It must be allowed every class that both ends may hold (`Gatekeeper.mayCarry`). That is checked at each message, so a new rule counts at once.

**Cost.** With no such host there is [no bypass](other-class-bars-bypass.md), for any class. That file has the other options.

**Test.** `LostRouteTest.noStateGoesThroughAHostThatARuleExcludes`.
