# A delivered post ended as `UNAVAILABLE`

A model tester cut a shop off for 40 s. It repeated a post until the answer was not `UNKNOWN`, got `UNAVAILABLE`, and would have refunded coins that were in the inbox.

**Cause.** Doubt belonged to one call, and the repeat was a new one.

**Fix.** Only a verdict on the post or its receiver is a refusal. All else is `UNKNOWN`, in the clients and over HTTP. A list of unknown posts in the client would not do, since another process may make the repeat.
The first fix listed the passing failures instead. Another model tester pointed out what that missed: lasting ones such as `NOT_JOINED`, and the clients' own bound on open calls.
A repeat to a receiver that was deleted since is `TOO_OLD`, as its tombstone shows that it took posts of that time.

**Cost.** A shop no longer learns that a first attempt surely failed, and one in a retired cluster finds `NOT_JOINED` only in the message. `LetterTest` expects `UNKNOWN` for a post to hosts that are too old, for that reason.

[Other refusals of a repeat](repeated-post-refused.md) were a bug of their own.

**Tests.** The conformance suite's `neverDeniesAPostThatAnotherProcessDeliveredForTroubleThatPasses`, `PostRouteTest`, `RepeatedPostTest`, and `aPostIsNotDeniedForTheNumberOfOtherCalls` in both libraries.
