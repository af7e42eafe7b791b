# One class's rule left every class without a bypass

**Found by** a model tester, on real hosts. It came with the rule that [no state may pass an excluded host](bug-bypass-through-excluded-host.md).

**How it showed.** Of three hosts, two lost their link, and an empty class had a strict rule against the third. In another class, 24 logins of 32 were `UNAVAILABLE`, as [in any such cut in 0.4.0](bug-racks-apart-stop-logins.md).

**Cause.** All classes share their batches and their route. So it was for a route to another cluster that only excluded hosts still had, which 0.4.0 would take.

**Fix.** An excluded host is the last resort, and the two ends encrypt all that it passes on (`Ciphers`). They agree on a key by the probes that open the bypass, so that needs no TLS.
With no key, nothing is sent. An answer is encrypted if its call was.

| Option, none built | Why not |
|---|---|
| Batches of its own for the barred class | Those would be stuck, and the judge would exclude an end from every class's shards |
| Refuse that class's saves while the bypass lasts | Those under way at the cut would still pass the host |
| Keep one end out, if there is no bypass | Logins would go on, but no save. It is the rule that made one link stop all saves |

**Cost.** Two fields in `RelayedPacket`, and a key pair for each network thread at a host's start. The throughput of such a bypass was not measured.

**Left.** Both ends must run 0.4.1. A probe's key is not authenticated, so this does not stop a hostile third host.

**Tests.** `LostRouteTest.aClassThatItMayHoldStillDoes` and `evenIfNoOtherHasARoute`. The simulator only marks a packet as hidden, and `HiddenRelayTest` reads the real bytes.
On three real hosts without TLS, 8 s into the cut, 32 logins and saves of 32 succeeded in each class, and so did six of 4 MB. In two runs the third host's heap had no state of the barred class. With `prefer` before the rule, it had 11.
