# A frozen cluster granted a protected object's older state

**Found by** a review, as what [an earlier fix](frozen-clocks.md) left. It was then shown in the simulator and on real hosts.

**How it showed.** A cluster was cut off, frozen with its clocks and retired, and its heir saved. On resuming it granted the older state. That owner could neither read nor save.

**Cause.** A grant rested on the cluster's standing and its voters' signature. The clocks had stopped the first from running out, and the voters were frozen too.

**Fix.** A standby countersigns each grant of a `survive: cluster` object, as it already did each read and look. An heir seals both standbys before it takes a record, so neither signs after that.
It is asked beside the commit, in the record's turn, with a request that 0.4.0 answers. A creation already waits for a standby, and a move from another cluster asks one before it sets out.
A move between two seats of one cluster asks one if it finds its pointer already made.

| Option | Why not |
|---|---|
| Ask only if no other cluster was heard lately | "Lately" is read from a clock |
| Ask in a withdrawal too | It only shows what to release, and owners must be able to let go behind a cut |

**Cost.** Such an activation at home takes a round trip to the nearer standby, and sends each standby one small request. While all its standbys are dark it is refused, as its owner's reads and saves are.
Release 0.4.0 promised that it waits for no other cluster. That cannot hold beside the right answer: with and without the freeze, the cluster's memory and clocks are the same, so only a message from outside tells the runs apart.
The metrics time these as `protected`, so that the alert for slow `local` ones stays quiet. Nothing changes for `survive: rack`, which no heir takes from a dark cluster.

**The first version** counted the waiting states with all other grants, so a silent standby made large `survive: rack` activations `OVERLOADED` (`grants-starve-grants`, by a model tester). They have their own bound now (`TripsTest.grantsThatWaitForAStandby…`).

**Tests.** `FrozenClusterTest.norDoesAGrant` and the one after it. `TripsTest.aProtectedObjectTakesNoTripAtHome` holds the old promise, and is expected to fail.
