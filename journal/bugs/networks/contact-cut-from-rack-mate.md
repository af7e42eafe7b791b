# A broken link between two rack-mates shut another cluster out of some objects

**Found by** the core tester, a model. Up to 9 of 96 free objects could not be claimed from elsewhere.

**Cause.** The contact could not pass the request on, and said so; its caller took any answer as proof of a good contact. The two hosts shared no shard, so no verdict came. A game server's forwarded call had the same fault.

**Fix.** The [bypass](leader-cut-from-wan.md) also covers calls that are passed on to a primary inside a cluster. Trying another contact would have mended only the other cluster's requests.

**Cost.** One more hop for such calls while the cut lasts; not timed.

**Test.** `OneHostsFaultTest.aContactThatCannotReachARackMateStillPassesRequestsOnToIt`.
