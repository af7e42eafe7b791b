# Under a lease of two minutes, a take evicted the owner and was never granted

**Found by** the follow-up tester, a model. With `session-ttl: 110s` the answer was still `OWNED` after 145 s.

**Cause.** The dispute was forgotten during every wait.

**Fix.** See [its sibling](take-starts-over.md).

**Cost.** None.

**Tests.** `TakeTest.aTakeEndsThoughALeaseLastsMinutes`.
