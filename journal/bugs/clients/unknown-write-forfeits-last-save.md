# After one unknown save, a second login dropped the owner's last save

**Found by** the clients tester, a model, twice of two on real hosts.

**How it showed.** A save ended `UNKNOWN`, and the player played on. At a second login on the same game server the owner was evicted at once, and never told
that it was wanted. From another server it had 1 s of its 2. Nothing acknowledged was lost, but all play since was.

**Cause.** A hold that has had no call since an unknown write gives way to any claim. The client did so before it announced a waiter of its own, and at the host's first reminder.

**Fix.** An owner that listens is told, and nothing makes it give way for the next 2 s. The Python client, which let go before it set `wanted`, does the same.

**Cost.** A waiter for such a hold, if it is really abandoned, waits up to 2 s more.

**Tests.** `RepeatTest.butAnOwnerThatListensIsFirstGivenItsTimeToSave`, which failed before, and one in `test_client.py`.
