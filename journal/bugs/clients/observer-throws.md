# An observer that threw once hung calls, or silenced every `onLost`

**Found by** the follow-up tester, a model. Three calls were still open after 25 s, and none of 20 owners heard of its loss.

**Cause.** The observer was called in the middle of the client's steps.

**Fix.** It is wrapped once. What it throws is thrown again from a task of its own, where it is reported.

**Cost.** None.

**Tests.** `ObserverTest`.
