# A host that had recovered went on refusing claims

**Found by** reading, after the [dense run](../../region-and-dense-target.md) was still refusing once its launch was over. That run also refused when steady, so this is not shown to be its cause.

**How it showed.** In `WorkSchedulerTest`'s model, a host at 80% of its capacity has stuck disks for 20 s. It then refused claims for 16 s more, three quarters of them at first, with its thread idle.

**Cause.** The [quota](../../one-scheduler.md) falls by 1% in each tick of trouble, and rose no faster.

**Fix.** The quota remembers the rate that the host carried before any surge or trouble. After 2.5 s at ease it tries that rate, and goes back to where it was if the queues grow again.

| Option | Refusals end after | Served of capacity, under three times that |
|---|---|---|
| No change | 16 s | 92% |
| Rise by 6% a tick once at ease | 5 s | 85% |
| Return to the rate before the trouble | 3 s | 88%, as a burst's first second counts as carried |
| **To the rate before any surge** | 3 s | 92% |

**Cost.** A machine that stays at a third of its speed tries again every 5 s. It then serves 81% of what it can in place of 88%, and writes wait up to 0.3 s in place of 0.1.

**Left.** A burst's first second still admits more than can be carried, and the next two admit nothing. A load that stays far above any earlier one is felt for as before: about 6 s, from 10% to 80% of capacity.
All figures are the model's. Nothing was timed on real hosts.

**Tests.** `WorkSchedulerTest.refusalsEndSoonAfterSlowDisksHaveRecovered` and the next. `everySecondOfABurstHasGrants` was expected to fail, and passes in 0.5.0.
