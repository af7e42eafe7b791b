# A removed host of 0.4.1 refused valid updates as `INVALID`

**Found by** a model tester, on real hosts. The last old host had been removed, but still ran among the game servers' seeds. While their connections were reset, 55 updates and 2 calls of `claimDue` failed at once with "this host does not know the call".

**Cause.** The old host answers such a call itself, so [no primary can vet it](lost-old-host-empties-saves.md), and both libraries took its answer for the verdict.

**Fix.** A library sends a call only once its lease says that the cluster knows it. So it takes that answer for `UNAVAILABLE`, and asks elsewhere. It goes by the message, since 0.4.1 is released and gives no other sign.

Sending calls only to hosts that the routes list was not built. A seed may be a balancer's name, or the only address in reach, so seeds would have to stay as a last resort.

**Test.** The conformance case `asksAgainWhenAHostDoesNotKnowACallThatItsClusterDoes`.
