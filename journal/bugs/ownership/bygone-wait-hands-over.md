# `yieldingToWaiters` handed over to a waiter that had gone

**Found by** a model tester, on real hosts. The call came 5 s after a wait had given up, and released the object to nobody.

**Cause.** That the object was wanted was never forgotten.

**Fix.** A wait that has not been heard of for 2 s counts no more. [`bygone-wait-evicts`](bygone-wait-evicts.md) has the mechanism and its cost.

**Test.** `RepeatTest.aLateListenerHearsOnlyOfAWaitThatGoesOn`.
