# Several shard loops in a host

## The problem

One thread runs all of a host's shards, so a host gains little beyond two cores. The goal is four times the cycles on 12 cores as on two.
[A patch](../experiments/shard-loops/README.md) comes near that. It is not in the product.

## The design

A shard's loop is its index modulo K, and every host of a cluster has the same K. So loop 3 replicates only with loop 3 of other hosts, and
the commit machine, the batches and the store do not change. Each loop has its own `Ports`, `Messenger`, `WorkScheduler`, log and object service.
The first shares control's thread.

| Question | Option | |
|---|---|---|
| How a message finds its loop | Every packet through control's thread | One thread would again carry all bytes. Not built |
| | **An address for each loop** | `primaryAddress` gives the loop's. Forwarded calls, cluster requests, routes and a backup's musters then take a loop for a host, and needed no change |
| How a loop learns of a view | Posted to it | A task could begin under an old configuration after the host has reported the new one |
| | Control waits until each loop has it | A stalled loop would stall renewals and votes |
| | **The loop takes the latest before each task** | A task under way counts as having run just before the change, with its output late. This is argued, and not tested |
| How a loop asks control | Only by messages | `HostPolicy`, `Lookout` and the tally would need rewriting |
| | **By messages, or by waiting; control never waits for a loop** | No deadlock, and in a simulator the wait is a plain call. Frequent answers are kept for 10 to 100 ms |

## Figures

A quiet EPYC machine of 32 cores, 128,000 objects, 15 s of warm-up and 10 s measured, with the load on the other cores. CPU includes the compiler, which had not
finished. One loop had 4,000 cycles in flight, three had 6,000, and six 12,000. No run had a wrong answer or a refusal.

| Hosts, each with | Loops | Runs | Cycles a second | Cores used | µs a cycle | Activation p99, ms |
|---|---|---|---|---|---|---|
| One, 2 cores | 1 | 3 | 38,000 to 42,200 | 1.2 to 1.3 | 29 to 32 | 57 to 467 |
| One, 12 cores | 1 | 1 | 52,900 | 1.5 | 28 | 47 |
| One, 12 cores | 6 | 3 | **120,200 to 144,900** | 6.4 to 6.5 | 45 to 53 | **1,065 to 1,417** |
| Three, 6 cores | 1 | 1 | 61,300 | 4.3 | 71 | 30 |
| Three, 6 cores | 3 | 1 | 89,700 | 9.5 | 106 | 24 |

That is 3.1 to 3.6 times in each pair of runs, so **the goal is missed**, and a cycle costs half as much again. Six loops used only half of the cores.
Neither that nor their p99 was traced. The first guess is that the first loop, which also runs control, falls behind while the others wait for it; then control needs a thread of its own.

## What it lacks

| Part | Needed |
|---|---|
| Tests | The simulator has one address and disk for a host, so no fault test or seed has run with two loops. Nor has a real failover |
| K | It is a Java property. It must be kept in the data folder and on the roster, and a host with another K refused |
| Ports | Each loop listens on its own, and a game server connects to each. A link's greeting should name the loop, and the clients' threads pick it |
| Disk room and memory | `Gatekeeper` and `Lender` see only the first loop's store, and each log believes that it has the whole quota |
| A rebuild | Only the first loop reports its unsure tables |
| A broken link; other clusters' packets | Only the first loop goes round through other hosts, screens strangers, gives calls grace, and tells the judge of a reset |
| Metrics, `lab cut`, `lab slow` | They reach only the first loop |
