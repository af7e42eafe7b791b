# Compiling rare code before it is needed

## The problem

A failover, a repair or a retirement runs code that no host has run yet, on all of them at once. On [crowded machines](seventy-crowded-hosts.md) a silent rack made the compilers take a fifth of all CPU,
and a live retirement was [felt mostly as compiling](headroom.md#compilers).

Java's source says why the start-up cache does not prevent that. It holds profiles and no machine code. A rehearsed method is interpreted until its 128th call, then compiled plainly, and optimised at its 2,048th, however rare it is.
`-XX:+AOTCompileEagerly` does the plain compile without any call, but only once every class that the method used in the rehearsal is initialised. For rare code that is the moment of need.

## Options

| | |
|---|---|
| **Eager:** that option, and initialise the core's classes | Shipped |
| Lazy: optimise at the 32,768th call, by `Tier2InvokeNotifyFreqLog=15` | It only puts the work off |
| Idle: the compilers at `SCHED_IDLE` | Second best. See below |
| Nice: the compilers at nice 10 | No gain |
| Optimise ahead too, by `SkipTier2IfPossible` | [Run later](bursts-of-compiling.md), to no effect |
| Play a simulated group in each host | Not built. The simulator's ports would enter the profiles of every call site |

## The race

[`race`](../experiments/change-causes/README.md) on a trial build, on a quiet machine of 32 cores: six labs side by side on five cores each, three times. Every answer was checked.

One of five hosts is frozen, at 1,500 activations a second:

| | The failover's worst 5 s, ms | The repair's | The longest write | Steady p99 | Optimising in the failover's 6 s, core-seconds |
|---|---|---|---|---|---|
| As it was | 1,090; 713; 786 | 92; 74; 93 | 1,614; 1,188; 1,204 | 23; 19; 18 | 14.5; 13.6; 13.6 |
| Lazy | 680; 1,114; 709 | 47; 48; 85 | 1,098; 1,597; 1,090 | 35; 28; 17 | 7.6; 7.8; 7.4 |
| Lazy and nice | 778; 684; 1,036 | 40; 45; 59 | 1,196; 975; 1,483 | 26; 22; 20 | 7.6; 6.7; 6.3 |
| Idle | 494; 471; 383 | 48; 41; 33 | 889; 1,073; 1,139 | 20; 13; 14 | 5.8; 5.5; 5.7 |
| **Eager** | 338; 428; 358 | 27; 42; 28 | 1,286; 737; 680 | 13; 19; 11 | 11.3; 11.5; 10.7 |
| Eager and lazy | 371; 453; 260 | 26; 24; 19 | 705; 1,401; 573 | 13; 16; 11 | 6.1; 7.3; 5.7 |

The eager hosts took longer to start, so they were older at the loss, which may flatter them. Lazy halved the optimising and gained nothing in the failover, so **the cost was interpreting, not compiling**: the guess that the compilers' fifth of the CPU was the cause was wrong here.

A live retirement among six single hosts, as the worst 5 s over the steady p99, in ms:

| | First | Second | Third |
|---|---|---|---|
| As it was | 68 / 22 | 17.9 / 7.9 | 26.2 / 8.6 |
| Lazy | 52 / 25 | 18.6 / 8.0 | 13.1 / 11.4 |
| Lazy and nice | 35 / 27 | 15.2 / 7.3 | 12.4 / 11.0 |
| Idle | 33 / 289 | 8.2 / 5.8 | 22.9 / 6.7 |
| Eager | 186 / 97 | 10.8 / 32 | 16.4 / 6.6 |
| Eager and lazy | 105 / 55 | 13.4 / 7.2 | 19.7 / 7.8 |

Other tenants spoilt the first round. **No way reached 1.2 reliably.** The eager hosts were still warming in their steady seconds, so their rows say little.

**Why not idle.** It cannot be undone without a privilege, so a host that is saturated while cold stays cold. A starved compiler can hold up a safepoint. Its first steady p99 of 289 ms, beside 22 to 27 in the labs next to it, may be that; it was not traced.

**On 70 crowded virtual machines' hosts,** one run each at 6,200 a second, neither lazy nor nice gained. The silent rack's worst 5 s were 2,671 ms as it was, 3,342 lazy and 3,539 with the optimising compiler at nice 10 once warm, but other tenants took 3%, 12% and 7% of those runs.
Both had twice or three times the compiling in steady play. Eager did not run there: that build asked a class for its jar, and Java gives none once a release has moved with its cache.

## What warming costs

The raced build initialised all classes at once, before the host started, and cost about 40 s of CPU for each of those hosts. A compiler searches its whole queue for each method that it takes, so 10,000 queued cost far more than 10,000 in turn. One idle host, one run each:

| | The plain compiler, s | Resident, MiB |
|---|---|---|
| As it was | 0.5 | 187 |
| The option alone | 3.7 | 191 |
| And all classes at once | 8.4 to 10.3 | 209 to 227 |
| **And a class every 5 ms** | 4.8 | 231 |

So `Warming` is a thread that begins after the start, and rests as long as the compilers are busy. A lab's hosts do without, since a dozen may share two cores; **so benchmarks show cold failovers unless they pass the options.**

Two threads that initialise a cycle of classes can deadlock. A search of the core's initialisers found one cycle, `ReplicaObserver`'s, which is through before the thread begins.
