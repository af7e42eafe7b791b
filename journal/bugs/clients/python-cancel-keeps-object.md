# A cancelled Python activation ran on, and kept its object

**Found by** a tester, a model. Over a third of 1,000 that were cancelled in their first 2 ms stayed owned.

**Cause.** Every attempt passed through `asyncio.wait_for`, which on Python 3.11 drops a cancellation if its task has just ended.

**Fix.** An open connection is used directly, and every limit is an `asyncio.timeout`.

**Cost.** None.

**Tests.** `test_client.py`: `test_an_activation_ends_at_whichever_turn_it_is_cancelled`.
