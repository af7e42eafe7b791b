# On slow hosts the clients saved nothing and opened no session

**Found by** the clients tester, a model, on real hosts, as `python-never-saves-past-2s`, `java-never-saves-past-5s` and `no-session-on-stalling-hosts`.

**How it showed.** With stalls of 0.9 s on every host, or syncs of 650 ms, every Python save was `UNKNOWN`. Java followed at 1.4 s. At 1.2 s neither could open a session. HTTP calls succeeded throughout.

**Cause.** An attempt's answer was dropped after 2 s (5 s for Java's calls on objects), and a repeat is never quicker. Only renewals had been taught to go on listening.

**Fix.** In both clients a link goes on listening for an attempt that has been repeated, until its call is over. A late success is the call's, and a late grant is checked like any other.
A late failure is ignored, since it says nothing of the repeats. A host must still serve each repeat, ahead of the object's next call, so for 15 s after a slow answer a link waits twice that long before repeating.
Python, which starts from 2 s, also gives 4 s to the repeat of an unanswered attempt. It pings during the added time, so a silent host is still passed by.

**Not taken.** Doubling each attempt's time without end: Python is pushed no routes, and could then spend a whole timeout on a deposed primary that answers pings.

**Cost.** After a slow answer, a call that a live host never answers is repeated later. A slow opening still leaves up to two unused sessions, which lapse.

**Tests.** `SlowAnswersTest`, of which four cases failed before, and Python's `test_slow_answers_count_and_the_next_call_is_not_repeated_so_soon`, which did too.
