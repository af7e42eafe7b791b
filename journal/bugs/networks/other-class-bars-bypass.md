# One class's rule leaves every class without a bypass

**Open. Found by** a model tester, on real hosts.

**How it showed.** Of three hosts, two lost their link, and an empty class had a strict rule against the third. In another class, 24 logins of 32 were `UNAVAILABLE`, as [in any such cut in 0.4.0](racks-apart-stop-logins.md).

**Cause.** All classes share their batches and their route, and [no state may pass a host that its rules exclude](one-link-stops-all-saves.md). By reading, so it is for a route to another cluster that only excluded hosts still have, which 0.4.0 would take.

| Option, none built | Why not |
|---|---|
| Batches of its own for the barred class | Those would be stuck, and the judge would exclude an end from every class's shards |
| Refuse that class's saves while the bypass lasts | Those under way at the cut would still pass the host |
| Keep one end out, if there is no bypass | Logins would go on, but no save. It is the rule that made one link stop all saves |

**Tried, and taken out.** In [the experiment](../../../experiments/encrypted-bypass/README.md) an excluded host is the last resort, and the two ends encrypt what it passes on, with a key that their probes agree on.
On three real hosts without TLS, 8 s into the cut, 32 logins and saves of 32 succeeded in each class, and so did six of 4 MB. In two runs the third host's heap had no readable state of the barred class. With `prefer` before the rule, it had 11.
But the promise is that no state goes to such a host, with no exception for encrypted ones, and the key passed through that very host unauthenticated. An outage was the lesser harm. It was also a new mechanism of about 200 lines, with two new fields on the wire.

**Test.** `LostRouteTest.aClassThatItMayHoldStillDoes`, which is expected to fail.
