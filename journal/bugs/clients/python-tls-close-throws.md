# Python over TLS raised `AttributeError` when a host died, and releases hung

**Found by** a tester, a model. Eight kills under load left dozens of objects owned for good.

**Cause.** A call got its connection some turns before it wrote to it. If that had been closed meanwhile, the TLS transport threw.

**Fix.** A call takes the connection and writes in one turn, and one that is closing is `UNAVAILABLE`.

**Cost.** None.

**Tests.** `test_client.py`: `test_no_call_is_written_to_a_connection_that_has_been_closed`.
