# A deep HTTP pipeline closed the connection without a word

**Found by** the libraries tester, a model. Of 200 requests in one write, 31 were answered. An unknown `Expect` was also answered ahead of the request before it.

**Cause.** Netty's codec fails past 128 unanswered requests, and its aggregator answers an unknown expectation by itself.

**Fix.** The connection keeps the limit itself: the request past it is refused in its turn, later ones are not run, and the connection then closes. An
unknown expectation is ignored, as HTTP allows. Lifting the limit was not taken, since a decoder reads on while a body is incomplete, so nothing else bounds the queue.

A later tester, a model, sent 5,000, and got a reset in place of the refusal: closing a socket with bytes unread destroys the answers on their way. The host now
ends its own side, and reads on for up to a minute.

**Cost.** None.

**Tests.** `HttpConnectionTest.aPipelineThatIsTooDeepIsRefusedInItsTurn`, `soIsOneThatIsStillBeingSent` and `anUnknownExpectationIsNotAnsweredOutOfTurn`.
