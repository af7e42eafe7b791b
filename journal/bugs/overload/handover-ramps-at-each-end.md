# A handover began slowly, and then took a quarter of the thread

**Found by** [a run of 200 hosts](../../where-the-time-goes.md#background-work-is-paced-and-some-is-done-twice), in which no retirement ended under load. A model traced it on six.

**How it showed.** An heir took 170 to 600 records a second for 25 s, while no call queued. Later it passed the eighth of a thread that 0.4.1 had kept to in overload.

**Cause.** Its share began at 0.25% and doubled every 5 s, at each end separately, and fell whenever that end's queue was empty. It was also capped by the share that [false strain](peers-refusals-slow-repair.md) held down.

**Fix.** It has an eighth from the start, while calls do not queue, and more only while claims wait no longer for it. Four paces [were raced](../../handover-race.md).

**Cost.** A small handover is felt, where its first 20 s were not.

**Tests.** `WorkSchedulerTest.aHandoverThatClientsFeelAtEitherEndHasItsEighthAtOnceAndNeverMore`. `aHandoverThatIsFeltKeepsTheWaitsWithinAFifthAndStillAdvances` was expected to fail, and now passes. Clients that feel a handover four times as keenly still wait over half as long again, which `aHandoverThatIsFeltKeenlyKeepsTheWaitsWithinAHalf` expects.
