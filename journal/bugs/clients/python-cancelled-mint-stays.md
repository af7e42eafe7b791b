# In Python, a cancelled mint outlived the client

**Found by** a model tester, on real hosts. 30 mints of 30 left their objects.

**Cause.** Closing did not await the tasks that withdraw and delete.

**Fix.** It does. [`cancelled-mint-outlives-close`](cancelled-mint-outlives-close.md) has the mechanism and its cost.

**Test.** `test_a_cancelled_mint_is_deleted_though_the_client_closes_at_once`.
