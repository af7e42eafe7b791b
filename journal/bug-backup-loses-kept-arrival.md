# After `--keep-older`, a backup records an object that was on its way as `LOST`

**Open.** Found by the model that fixed [a bug beside it](bug-keep-older-loses-arrival.md), by reading, and then shown in the simulator.

**How it showed.** Four objects had left for a cluster that was then rebuilt. After `--keep-older`, and a give-up of another class's shards, a backup had three of them as lost. Claims then showed the states of all four.

**Cause.** The sender's state is installed only at the first claim. A backup cannot tell whether the object had gone on to a third cluster.

**Test.** `KeptArrivalTest.aBackupBeforeTheirFirstClaimHasThem`, which is expected to fail.
