# After `--keep-older`, a backup recorded an object that was on its way as `LOST`

**Found by** the model that fixed [a bug beside it](../recovery/keep-older-loses-arrival.md), by reading, and then shown in the simulator.

**How it showed.** Four objects had left for a cluster that was then rebuilt. After `--keep-older`, and a give-up of another class's shards, a backup had three of them as lost. Claims then showed the states of all four.

**Cause.** The sender's state is installed only at the first claim. The backup took no state that was carried for a seat that may have lost records.

**Wrong guess.** That a backup cannot tell whether the object had gone on to a third cluster. It already asks every seat, as of the cut, about each supposed loss.

**Fix.** `Sieve` decides as a claim does: where older copies were kept, a carried state is the object if no seat had a later record.

**Cost.** One look-up in each seat for each such state.

**Tests.** `KeptArrivalTest.aBackupBeforeTheirFirstClaimHasThem`; `butNotWhatTheSenderStillHas…` guards against taking too much.
