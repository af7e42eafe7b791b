# A stalled `accept` collected a second time

**Found by** the clients tester, a model, by reading. A test then showed it; it was not shown on real hosts.

**How it showed.** Two threads accept one escrow for a buyer who has two of the asked item. The first reads the terms and stalls for over 2 s. The second takes the escrow, agrees and settles.
The first then pledges again. Its write to the escrow fails, but the next `settle` finds a pledge and an agreed escrow, and collects: two swords, where there was one.

**Cause.** The pledge is a write to the inventory, which the escrow's epoch does not fence. Only an existing pledge refused a second, and settling removes that.

**Fix.** The step that pledges first checks that the escrow is still held. It runs under the player's lock, so it comes before any other agreement or not at all.
`offer` and `settle` were read for the same mistake: a late pledge in `offer` is to an escrow that can never be agreed, and a late step of `settle` finds no pledge.

**Not taken.** Having `settle` skip a player whom the escrow names as its collector. A second stalled thread, in `settle`, would get past that.

**Cost.** None.

**Test.** `StalledTradeTest`, which failed before.
