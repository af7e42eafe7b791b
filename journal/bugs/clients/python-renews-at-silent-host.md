# Python lost sessions for as long as one host was silent

**Found by** the clients tester, a model. About 6% of 200 game servers lost theirs in 75 s.

**Cause.** Each renewal drew a host at random, with no memory. A call always went to its primary, even if the way there was broken.

**Fix.** A connection knows how long its host has owed an answer. Renewals stay with a host that answers, and otherwise go to one that owes nothing. Calls go round a primary that has been silent for 1.5 s, which is pinged until it is back.

**Cost.** None.

**Tests.** `test_client.py`: `test_no_renewal_goes_to_a_host_that_owes_an_answer`, `test_a_call_goes_round_a_primary_that_is_silent`.
