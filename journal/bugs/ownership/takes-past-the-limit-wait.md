# Takes past a session's limit waited, and were not refused

**Found by** the clients tester, a model, at 26dc97f. Past 4,096 takes from one session none was `OVERLOADED`: thousands ended as `OWNED` after 30 s, and about a million revocations were proposed to the controller.

**Cause.** The controller did refuse the revocation, but `Owners` dropped the refusal and proposed it again at the waiter's next poll, five times a second.

**Fix.** A host remembers for 2 s that the controller has no room for that session's revocations. A take whose time has come meanwhile is given the refusal, and proposes nothing. An heir's recall goes on waiting, as any other answer would send it to the standbys.

**Cost.** None.

**Test.** `TakeTest.takesPastTheLimitOfOneSessionAreRefused`.
