# Refusing claims with time to spare

## The problem

On ten crowded virtual machines, hosts refused hundreds of thousands of claims for minutes, with their core threads half idle. Up to half of those machines' time was stolen.
A host that refuses gives handover only 4% of its thread, and no handover ended.

`WorkSchedulerTest` shows one way into that, with no disk or network. Its thread stands still for 50 ms in every 150, and is offered three quarters of what it can then carry. Refused claims come again.
After one stall of 400 ms it never recovered.

1. The stall began the [quota](one-scheduler.md), at the recent rate less the ticks that it had missed. So fewer claims were admitted than came.
2. The repeats kept the quota reached, and so in force.
3. Each short stall looked like a queue of 25 ms, and lowered it again.

## Options

| Change | Refusals in the 15 s after the stall | They end after |
|---|---|---|
| None | 196,000 | Not in that time |
| A queue counts only once it has stood for 100 ms, as in CoDel | 114,000 | About 9 s |
| For 250 ms | 119,000 | About 10 s |
| The quota begins only after a surge of claims, or about 2 s of trouble | 5,800 | About 2 s |
| **Both** | 5,800 | About 2 s |

The last gains nothing more here. The rule on standing queues is kept since it alone ends a quota that a real surge began on such a machine.

At three times the greatest load, every row serves 92% of it over 20 s, and is normal 2 s later. That is the model's figure. **Neither change has been timed on real hosts**, nor shown to be the whole cause on those machines.

## Left

A burst's first second admits 2.5 times what can be carried, and the next two admit nothing while its writes are done. A host would have to remember its greatest load to avoid that.
