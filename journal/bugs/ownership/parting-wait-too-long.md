# An heir waited 77 s for a retired cluster, where 30 are promised

**Found by** the model that gave owners [their minute to save](minute-to-save.md), as that fix's price. It was never released.

**How it showed.** A cluster was retired alive, and was then lost, rebuilt or gave a shard up before its `survive: cluster` objects were handed over. In a sweep of 2,000 seeds at b23e7be2, seeds 200863 and 201821
failed `FULL_SERVICE` with this wait's message.

**Cause.** The minute was one fixed lease. The heir could not tell whether the owners still had it, so it outwaited all of it.

**Fix.** The minute is now made of leases of 20 s, which half of the clusters that stayed renew (`PartingLeases`). Each leader asks them for how long they have given none, and tells its hosts with their leases once it is over.
The fixed time remains as the upper bound, for an heir that hears too few.

Nothing is stored. A new leader counts from its election, and the retired cluster takes a renewal only while its last one runs. So one moment without a lease ends the parting for good.
The answers are given at different times, so each must cover the 22 s before the question was sent.

| Not taken | Why |
|---|---|
| The heir alone renews | The owners' minute would depend on one cluster |
| The clusters that stayed commit the parting's end | Their rebuild would forget it |

**Cost.** A retired cluster that is cut off for 20 s of its minute loses its `survive: cluster` objects, as a joined one does. So does one that gives up a shard of such a class.
During the minute each leader asks every cluster once in 2 s.

**Tests.** `MinuteToSaveTest.norIsOneThatIsLostJustAfterIt`, and the three cases after it. The case with a rebuild asserted that a cut-off owner lasts 35 s more. It now asserts that no claim is granted beside it, and all are within those 35 s.
