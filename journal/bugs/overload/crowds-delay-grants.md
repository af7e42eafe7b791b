# A crowd's saves delay grants

**Open. Found by** a review: `PulseTest` had been changed to take its baseline with busy relays.

**How it shows.** Beside 180 owners that save, the slowest grant or takeover passed the test's margin over that of an idle cluster on 12 seeds of 16, by up to 0.7 ms. That was in the simulator.

**Cause.** [Voters countersign each grant](../ownership/frozen-cluster-grants.md), and a relay rests for 2 ms between rounds. An idle one begins at once. With busy relays as the baseline all 16 seeds pass, so no claim waits for the pulse itself.

**No fix was built.** A relay that began a round for each claim would no longer bound what the voters must answer.

**Test.** `PulseTest.aClaimBesideThemIsAsQuickAsInAnIdleCluster`, which is expected to fail.
