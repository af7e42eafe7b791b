# A second login during a trade duplicated an item

**Found by** the follow-up tester, a model, with the recipes used as their page showed and no fault. If Bob logged in elsewhere
within about 200 ms of accepting, he and Ann both ended with the shield, in 28 or 29 of 30 trades.

**Cause.** An inventory had two copies: the game's own, and the one that `Trades` read from `Owned.state()`. `Login` had the game save
its copy on a listener's thread, at any moment. That save replaced the pledge that `accept` had just written, and `accept` went on to agree.
A periodic save could do the same, and so could the pledge in `offer` and the collection in `settle`.

**Fix.** There is one copy, in `Player`. Play, saves and each step of a trade change it under a lock, writes leave in that order, and
`Login` makes the last save itself. The game is never handed the `Owned`, so it has nothing to write a stale copy with.
Collecting is now safe to repeat from two threads, and is saved again whenever an earlier write of it may have failed.

**Ways not taken.**
- A lock round each whole call keeps the old signatures, and would pass the finder's script, which waits 20 ms before it saves. But the game
  refreshes its copy after the call returns, outside the lock, so the race only becomes narrower.
- Refusing a save that was built on an older version keeps the count, but throws away the player's last save.
- Merging the game's stale copy with the trade's steps cannot work: "never pledged" and "pledged and returned" are the same bytes.

**Cost.** The recipes' signatures change, so a game that compiles against them must follow the changelog. A game's own copy of the old recipes
still runs, with the old bug. A trade takes the same round trips.

**Test.** `LoginDuringTradeTest` holds each call of a trade in turn while the seller or the buyer logs in elsewhere, plays or saves.

The audit's part `trade-login` sweeps the login across the trade on real hosts.
