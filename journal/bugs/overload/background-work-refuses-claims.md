# Repair and handover cost a nearly full cluster its activations

**Fixed in 0.5.0**, where [background work gives way](../../handover-that-ends.md), at the price of `full-cluster-repairs-slowly`. The rest of this entry is about 0.4.1. Found by the [audit](../../audit-runs.md) and the [dense run](../../region-and-dense-target.md).

**How it shows.** On hosts that were short of CPU, a repair had a tenth of the activations refused, and a retirement 4 to 7%.

**A cause.** The share of a thread that each is sure of grows as it drags on, to a quarter for repair and about an eighth for a handover, whatever is being refused. In a model of one thread, that is enough to refuse a load of 90%.
That it was the whole cause of those runs is not shown.

**Why it is left.** Those shares are [promised](../../../docs/hosts.md#overload). Without them a full cluster's shards would stay short of a copy, and its retirements would not end. The way out is cheaper copying, which was not tried.

**Tests.** `WorkSchedulerTest.aLoadThatFitsIsNotRefusedForARepair` and `norForAHandover` were expected to fail. The first now passes. The simulator counts no time for computing, so it cannot show this.
