# A wait was thrown out of the line by its own earlier copy

**Found by** a tester, a model. When a host was killed, up to 4% of claims with 30 s of patience ended within 9 s.

**Cause.** The copy that arrived last took the place, and the other was answered `OWNED`. But copies arrive in any order, and that answer is final.

**Fix.** The displaced copy is answered `UNAVAILABLE`, so a client that awaited it repeats, and has its place back. Letting copies share one result was not taken, as nothing would bound their number.

**Cost.** None.

**Tests.** `TakeTest.aLateCopyOfAWaitDoesNotEndTheOneThatItsClientAwaits`.
