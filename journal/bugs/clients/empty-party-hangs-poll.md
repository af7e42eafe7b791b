# An empty party hung `poll` in C++

A model tester called `activate_all` with no ids, and a callback that held the last share of an `Owned`. `poll` never returned.

**Cause.** `Dispatcher` destroyed the callback under its mutex, which `~Owned` takes too. `Dispatcher::end` did the same.

**Fix.** Both destroy callbacks after unlocking, at no cost.

**Test.** `CppLayer.TheCallbackOfAnEmptyPartyMayHoldTheLastShareOfAnObject`.
