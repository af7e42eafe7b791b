# Do bursts of recompiling cause bad windows?

## The problem

In a model's measurements of 6a788332, nine lab hosts' bad windows came with up to six cores of compiling. Java had just discarded code for a first compaction and a first change of term.
That was a correlation, and those hosts were not [warmed](warming.md).

Java's optimiser leaves out the branches and classes that it has not seen. Meeting one is a **trap**, which discards the whole compiled method, with all that was inlined in it.

## Taking the causes out

[`bursts`](../experiments/idle-cores/README.md) has four warmed hosts and the generator share six cores, at 3,000 activations a second. The hosts meet their first compaction. Then one is drained for 3 s, twice, and frozen for 1 s, twice.
Every answer was checked. Other work shared the machine, so the counts are firmer than the waits. Semicolons part runs, traps and core-seconds are of all four hosts in 12 s, and a wait is the worst second's local p99 in ms.

| | First drain: traps | Compiling, s | Wait | The second's wait | First freeze: traps | Compiling, s | Wait | The second's wait |
|---|---|---|---|---|---|---|---|---|
| As it was, at b6750a8d | 109; 121; 127 | ?; 13; 17 | 137; 130; 197 | 40; 39; 44 | 189; 201; 223 | ?; 17; 14 | 586; 918; 1,622 | 905; 872; 901 |
| `PerMethodTrapLimit=1` | 85 | 11 | 133 | 64 | 114 | 9 | 819 | 901 |
| `PerMethodTrapLimit=0` | 32 | 9 | 84 | 64 | 7 | 7 | 737 | 827 |
| `SkipTier2IfPossible` | 105 | 13 | 195 | 95 | 209 | 16 | 1,147 | 901 |
| **A fuller rehearsal** | 109; 123; 95 | 17; 16; 19 | 151; 162; 180 | 114; 65; 59 | **89; 59; 52** | 9; 9; 14 | 705; 627; 1,044 | 827; 868; 815 |
| That, and `PerMethodTrapLimit=1` | 51 | 21 | 120 | 65 | 30 | 16 | 1,384 | 913 |
| That, with the optimiser stopped beforehand | 47 | 1.1 | 152 | 53 | 38 | 1.3 | 754 | 909 |

The first run's compiling was miscounted. That run and the first two options had no profiler attached, and the rest had. The rehearsal's second and third runs, and the rows below, are on later commits. From its third run on they have the one class of list that is described below.

- **A first compaction makes no bad window on warmed hosts.** With 99 to 126 traps, the worst second was 25 to 66 ms, beside a usual 12 to 23.
- **A burst is mostly not recompiling.** With 7 traps for 200, a failover still took 7 s of compiling. It is the first optimising of repair's and the controller's code: in one first drain's 3 s, 62 traps came with 378 optimised methods.
- **The burst does not cause the bad second.** With the optimiser stopped, a first drain's was as bad as ever. Code that was not optimised took 5 to 7% of the loops in steady play, and 10 to 16% in a first event.
- **A freeze costs its timeouts,** the second time as much as the first.

So **the guess was wrong** for warmed hosts. Why a first drain is felt about three times as much as a second is **not traced**. It may simply have more to move. Only the run with no traps did better, and that once.

## What changed

The traps that could be ended at no cost were ended.

| | Traps before | After |
|---|---|---|
| [The rehearsal compacts](bugs/hosts/rehearsal-misses-failover.md) | 99 to 126 around the first compaction | 18 to 26 |
| It has a real failover and an election | 189 to 223 at the first freeze | 52 to 89 |
| A shard's backups are in a list of one class. An immutable list changes its class at three | 18 and 34 in the request path, at the first drain after that rehearsal | None among the sixteen commonest sites |

## Options not taken

| | |
|---|---|
| `PerMethodTrapLimit=0` | It [slows the steady code](java-options.md#the-compilers-tenth) for good |
| `PerMethodTrapLimit=1`, so that a method which has trapped speculates no more | Fewer traps and no shorter wait, for 30 to 40% more compiling in the warm-up |
| `SkipTier2IfPossible`, to optimise rare code ahead | Hosts compiled no more before the load than without it, so it did not take effect. Java probably waits for classes that only the rehearsal's commands initialise |

On thirty real hosts the optimiser took 0.05 to 0.1 of a core in steady play, and 0.19 after a rack was killed.
