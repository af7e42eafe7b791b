# A Python write of 5 MiB ended unknown, and blocked every later one

**Found by** the clients tester, a model. Each small write after it failed too, after a timeout of its own.

**Cause.** The host hangs up on a frame that is too large. The client took that for an unknown write, to be repeated before any other.

**Fix.** Both clients refuse any request that fits no frame as `TOO_LARGE`, without sending it.

**Cost.** None.

**Tests.** `test_client.py`: `test_a_state_that_fits_no_frame_is_refused_and_not_sent`.
