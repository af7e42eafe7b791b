# Java options for a host

## The problem

Hosts should idle under 200 MiB and start quickly, since a demo runs a dozen on two cores and a scale
run thousands. With G1's defaults and a 512 MiB limit, the first lab's hosts sat at 182 to 496 MiB
resident after opening their shards, though under 20 MiB of heap was live.

## Collectors

Three hosts on 4 cores of a machine that was busy with other work, 1,024 shards a table, no
ahead-of-time cache, 2,000 activations a second with their writes for 12 s. One run each (Serial two),
so only large differences count.

| | Idle, MiB | Local p99, ms | Pauses: median, longest, ms |
|---|---|---|---|
| G1, defaults | 197 to 201 | 30 | 7.9, 48 |
| G1 squeezed: 16 MiB at start, a 10 ms goal, at most half the heap free | 124 to 140 | 104 | 6.9, 41 |
| **G1: 64 MiB at start, a 20 ms goal** | 161 to 173 | 18 | 8.3, 53 |
| Serial, 32 MiB young | 135 to 150 | 16 and 16 | 3.0, 62 and 4.2, 86 |

All but the first also had compact object headers and trimmed the native heap.

Squeezing G1 was the first guess, and wrong: it doubled the number of pauses and tripled the p99.
Serial is as good or better at this size, but it collects the old generation in one pause that grows
with the live heap, and a pause of 500 ms gets a host replaced in its shards. That was reasoned, not
measured. G1 stays, with a collection after a quiet minute to give a burst's memory back. ZGC and
Shenandoah were [tried later](speed-tail.md).

## Starting

An ahead-of-time cache halves the start: 0.55 s and 0.87 s of CPU, against 1.1 s and 1.6 s. It is
trained by a rehearsal, a small group in one process that [plays a retirement, an outage and a drain under
load](pacing-handover.md#cold-code). That takes up to 70 s for each build, on two cores, so only commands that start
hosts wait for it. picocli's classes are too old a format to be cached.

## Many hosts to a core

A fresh host spends more CPU in the optimising compiler than in its own work: 2.9 s against 2.8 s in
a leader's first minute. The demo's 13 hosts on 2 shared cores had a local p99 of 432 ms, and 98 ms with
that compiler off (one run each). A busy host needs it, so it is a lab's choice and not the default.

## Room for a busy host

Each marking shrank the heap until over 45% of it was in use, which is where the next one begins. In one lab 11 of 15 loaded hosts marked without a break, in 134 MiB of
their 2 GiB, and each marking paused them for 12 to 33 ms to look for classes to unload. That search is now off.

| Option for the size | |
|---|---|
| `-Xms1g`, or a fixed ratio of free heap | An idle host would not stay under 200 MiB |
| Room for 16 s of garbage | Built first. But on ten virtual machines at the target's load, pauses took only 0.03% of the time, while [a new huge page](pacing-handover.md) can stall a thread for 7 ms |
| **Room for 4 s of garbage, and no shrinking while busy** | `HeapSizer` sets G1's ratios as the host runs. A light load hardly grows the heap |

Flat out both reach the bound of 1 GiB. Collections then came 5 s apart, and the collector's threads took 0.3 to 0.5 µs a cycle in six runs, against 1.9 in one run before.
That was on a busy machine, so the effect on the p99 is not measured. In a smaller lab a host went from 165 to 390 MiB under load, and was at 250 after 105 idle seconds.

## The compilers' tenth

Half a minute into `cycles` the compilers still took a tenth of the CPU, and 15% in `light-load`. A host's log shows that this is the tail of warming up:
790 optimised methods in its second five seconds, 60 in its seventh, and 20 in its twelfth. Single runs on a busy machine, in µs a cycle:

| | Compilers | The shards' thread | All |
|---|---|---|---|
| **Defaults** | 10.5; 9.1 | 58; 51 | 86; 76 |
| `InlineSmallCode=1000 MaxInlineLevel=9 FreqInlineSize=150` | 2.6; 2.7 | 55; 63 | 73; 83 |
| `InlineSmallCode=500 FreqInlineSize=100` | 2.5 | 68 | 90 |
| `PerMethodTrapLimit=0 PerBytecodeTrapLimit=0` | 2.7 | 66 | 87 |

Each ends the compiling sooner, and seems to pay for it with slower code for the rest of the host's life. None was taken.
