# A long chain of promises overflowed a host's stack

**Found by** a review of [an earlier fix](../letters/courier-spins.md), which had slowed one loop that built such a chain.

**Cause.** Settling an `Async` called its listener, which settled the next one.

**Fix.** `Async.tell` follows `map`, `then`, `recover`, `handle` and `forwardTo` in a loop, also where a result has several listeners. It keeps the order that the nested calls had, and allocates nothing more.

A queue for all completions was not built. It would also cover a listener that settles another result by hand, which still nests. But a listener could then run after one that was added later, and commits rely on their order.

**Test.** `AsyncTest.anOutcomeGoesDownAChainOfAnyLength`.
