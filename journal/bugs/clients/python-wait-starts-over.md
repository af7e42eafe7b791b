# The Python client began a wait again in full at each repeat

**Found by** the clients tester, a model, twice of two on real hosts.

**How it showed.** The primary restarted 50 s into a wait of 60 s. The call ended after 113 s, as `UNKNOWN`.

**Cause.** A repeat carried the first attempt's `wait_ms`, as the page on the wire protocol told it to.

**Fix.** A repeat asks for what is left, as the Java client's does. The page says so.

**Cost.** None.

**Test.** `test_a_wait_that_is_repeated_asks_only_for_what_is_left`, which failed before.
