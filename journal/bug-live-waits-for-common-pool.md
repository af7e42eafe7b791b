# `Live` missed its handover behind the game's parallel stream

A model tester ran a long parallel stream while a player logged in elsewhere. The grant was revoked before the last save, and a gem was lost.

**Cause.** Each step of a `Live` was an asynchronous stage with no executor, so it queued in Java's common pool.

**Fix.** The steps run on the client's own threads, under a bound of their own. Sharing the listeners' bound could deadlock, since listeners wait for steps.
A handover that `yieldingToWaiters` starts no longer queues behind losses and letters either.

**Cost.** Up to 256 more threads in a burst, which end when idle.

**Test.** `LiveTest.noStepRunsOnAPoolThatTheGameCanFill`.
