# `Live` missed its handover behind the game's parallel stream

A model tester ran a long parallel stream while a player logged in elsewhere. The grant was revoked before the last save, and a gem was lost.

**Cause.** Each step of a `Live` was an asynchronous stage with no executor, so it queued in Java's common pool.

**Fix.** The steps run on the client's own threads. The first fix allowed 256 of them, and a model tester saw that this can deadlock: a game's stages run there too, and may wait for another step. With no bound, another tester's 20,000 saves made 999 threads. So `Steps` has 16, and doubles them every 0.1 s while steps wait and hardly any ends.
A handover that `yieldingToWaiters` starts no longer queues behind losses and letters either.

**Cost.** Those threads, which end when idle.

**Tests.** `StepsTest`, `LiveTest.noStepRunsOnAPoolThatTheGameCanFill` and `stagesThatWaitForAnotherStepHoldUpNone`.
