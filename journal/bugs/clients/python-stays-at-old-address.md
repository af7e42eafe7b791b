# Python went on writing into a dead connection after its host's name had moved

**Found by** a tester, a model. A quarter of its saves still failed 90 s later.

**Cause.** Nothing but the other end ever closed a connection.

**Fix.** One that has answered nothing for 8 s, pings included, is closed and dialled again. Meanwhile calls [go round it](python-renews-at-silent-host.md).

**Cost.** None.

**Tests.** `test_client.py`: `test_a_call_goes_round_a_primary_that_is_silent`, `test_a_connection_that_stays_silent_is_dialled_again`.
