# In an outage each Python call waited for the timeouts of all before it

**Found by** the clients tester, a model. With a timeout of 3 s, the twelfth activation ended after 37 s.

**Cause.** Callers took turns under a lock to open a session, each for a whole timeout.

**Fix.** They share one task, and each counts its own time from its start, through that and through a release that is in its way. A prefetch does not wait. `wait=0`, which the wire takes for the longest wait, is sent as 1 ms.

**Cost.** None.

**Tests.** `test_client.py`: `test_callers_that_wait_for_a_session_share_one_timeout`, `test_a_wait_of_nothing_is_not_sent_as_the_longest`.
