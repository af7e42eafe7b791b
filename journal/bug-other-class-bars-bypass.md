# One class's rule leaves every class without a bypass

**Open. Found by** a model tester, on real hosts.

**How it showed.** Of three hosts, two lost their link, and an empty class had a strict rule against the third. In another class, 24 logins of 32 were `UNAVAILABLE`, as [in any such cut in 0.4.0](bug-racks-apart-stop-logins.md).

**Cause.** All classes share their batches and their route, and [no state may pass a host that its rules exclude](bug-one-link-stops-all-saves.md). By reading, so it is for a route to another cluster that only excluded hosts still have, which 0.4.0 would take.

| Option, none built | Why not |
|---|---|
| Batches of its own for the barred class | Those would be stuck, and the judge would exclude an end from every class's shards |
| Refuse that class's saves while the bypass lasts | Those under way at the cut would still pass the host |
| Keep one end out, if there is no bypass | Logins would go on, but no save. It is the rule that made one link stop all saves |
| Encrypt what is relayed, with the key that `Seals` has | The likeliest fix. It needs TLS, and a change of protocol |

**Test.** `LostRouteTest.aClassThatItMayHoldStillDoes`, which is expected to fail.
