# Closing an object in a future's stage threw, and kept the object

**Found by** the clients tester, a model. `writeAsync(bytes).thenRun(player::close)` sent no release.

**Cause.** `close` made the blocking call, which is refused on the client's thread before it starts.

**Fix.** Both `close` methods start their work, and wait only on another thread. Calls that let go are not counted against the limit on open calls.

**Cost.** None.

**Tests.** `SocketTest.closesAnObjectAndItselfFromTheClientsOwnThread`.
