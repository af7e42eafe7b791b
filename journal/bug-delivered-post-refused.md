# A delivered post ended as `UNAVAILABLE`

A model tester cut a shop off for 40 s. It repeated a post until the answer was not `UNKNOWN`, got `UNAVAILABLE`, and would have refunded coins that were in the inbox.

**Cause.** Doubt belonged to one call, and the repeat was a new one.

**Fix.** Every failure of a post that may pass is `UNKNOWN`, in the clients and over HTTP. A list of unknown posts in the client would not do, since another process may make the repeat.
Lasting refusals keep their codes, or a post to a mistyped id would be repeated for ever. So a repeat whose receiver was deleted meanwhile is still `NOT_FOUND`.

**Cost.** A shop no longer learns that a first attempt surely failed. `LetterTest` expects `UNKNOWN` for a post to hosts that are too old, for that reason.

**Tests.** The conformance suite's `neverDeniesAPostThatAnotherProcessDeliveredForTroubleThatPasses`, and `PostRouteTest`.
