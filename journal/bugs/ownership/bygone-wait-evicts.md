# A wait that had ended still evicted an owner

A model tester let a wait give up, and later paused a host. The owner's save ended `UNKNOWN`, and it let the object go to nobody.

**Cause.** `Holding` never forgot that the object was wanted, and took that for a claimant. The native client did the same.

**Fix.** After an unknown write it gives way to a new notice, or to a claimant that queues on the same client.
Clearing the flag when a lease omits the grant would be wrong, since leases list only notices that are due.

Another model tester found that `yieldingToWaiters` also handed over to such a wait. `onWantedBy` now forgets a wait that has not been heard of for 2 s (`RepeatTest.aLateListenerHearsOnlyOfAWaitThatGoesOn`). `InProcessTenure` had to learn to repeat its notices, as hosts do.

**Cost.** A claimant that was already waiting waits for the host's next reminder to the owner, which comes each second.

**Tests.** `aWaitThatHasEndedTakesNothingAfterAnUnknownWrite`, in `RepeatTest` and in the native `Writes`.
