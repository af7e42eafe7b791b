# Pacing handover

The rests and the slow start here were [later replaced](sending-records-unasked.md). That entry also explains the audit at the end of this one.

## The problem

Bulk handover should stay behind clients. At 3,000 real hosts it did not: a retirement took the other
clusters' local p99 from 33 ms to 3.2 s, or 6.8 s for a dark cluster, and two small clusters lost their
sessions. At 18 hosts the worst 5 s were 3.5 to 6.4 times steady.

## What was tried first

**No limit but rests.** A host swept eight shards at a time, 16 records in each. The audit retired a cluster
that held 83 objects of 1 MiB: all were under way at once, healthy hosts looked late and were replaced, and
full service took 68 s.

**By bytes, at the sender:** 8 MiB a second. Such a limit remains, now 7 to 32 MiB. It does not cover claims, which fetch their
objects outside it: with 32 claimants on 96 such objects, on a machine with twice as much work as cores and
the first compiler tier only, five runs took 26 to 73 s.

**[By calls too](../experiments/handover-by-calls), at the sender:** 256 records or 64 names a second. At 18 hosts the retirement was 3.2, 4.4 and
6.2 times steady, against 3.5, 6.2 and 6.4, and so the directory was wrongly cleared of blame. A small group
could not show it: its clusters are of one size, and cold code hides the rest.

## The cause, by counting

The simulator counts exactly. The group had 14 clusters as uneven as the real ones, 1,024 shards a table and
no clients. These are the messages received in the worst second by hosts of the clusters that stayed; an idle
host gets 4, and the largest cluster's leader up to 850 at 1,000 hosts and 350 at 300.

| | Before: median host | Busiest | After: median host | Busiest |
|---|---|---|---|---|
| 1,000 hosts, 133,000 objects, live retirement | 4,900 | 40,000, in the smallest cluster | 103 | 950, that leader |
| 300 hosts, 30,000 objects, live | 3,200 | 24,000 | 104 | 680 |
| The same, dark | 3,950 | 29,400 | 86 | 440 |

"After" leaves out the second in which the configuration spreads, which is the same as for an add. The handover
took 7 s before and 30 s after. "After" was counted while the pace still rose with time.

Over 95% was the directory. Each of five old members decided each name again, in up to five rounds among five
clusters, one message for each name and hop. The objects themselves hardly showed. Three smaller costs did: every
host reported to its leader each second, each finished list flooded the group by itself, and the clearing up
afterwards had no limit.

One more came only with clients. Every retry of a claim on a dark cluster's object asked all seats: 33 times in
12 s, now 3. A `STRANDED` claim still asked them once, which was [limited later](#claims-on-a-dark-cluster).

## The design

`record.Bundles` and `record.Pace` have the rules.

- **Carrying a name needs no prepare**, since its value is already chosen. Storing it as decided would have been
  simpler, but a host of the first release takes one decided copy to mean that a majority has it. So a bit of the
  ballot marks it, and the acceptor's rules and the disk format stay as they were.
- **Bundles, not a second protocol.** Shipping sealed shards whole would have repeated the rules of handover in
  a second form. A bundle is the same errands, so the rules stand once. A host that does not know bundles does
  the first errand, and the rest are sent again singly.
- **The receiver sets the pace**, since only it knows how many send to it. `QuietHandoverTest` holds a small
  cluster's hosts under 300 messages a second, whether the retired cluster has 12 hosts or 48.
- **The pace rises with backlog.** At first it rose with time, and the clearing up, which came later, began at full speed.

The price was time. Four single hosts with 120,000 names had inherited 27,800 objects after 121 s and carried all
the names after 258 s, using 4.5% of a core each. With 90 million objects, no retirement finished within the run.

## Going faster

| What held it back | Change |
|---|---|
| A rest of 30 times the work, 5 ms at least, however idle the host | 6 to 28 times, by the `Pressure` that repair also follows, and 1 ms at least |
| Eight steps under way, each two round trips long | Up to 64 while they are prompt. Simulated, with 1,024 shards and an heir 300 ms away: 57 s before, 43 s with eight, 36 s now |
| Five old keepers each offered a name to five new ones | Each asks a different majority: 15 errands for 25 |
| State was paid for twice by its sender, and by the heir only once it had come | The sender says how much there is, and each pays once, beforehand |

Six single hosts, 200,000 names and 200 activations a second; both builds at once on five cores, one run each:

| | Objects inherited a second | All lists finished |
|---|---|---|
| `3c4fd6c` | About 250; 286 at most | Not in 305 s |
| `50c9317` | 1,250 on average in the first 30 s; 1,819 at most, while still gathering pace | In about 95 s |

The directory is most of the work, since an object takes two errands and a name fifteen. By a profile, two fifths of
the time is the kernel's, mostly waking threads, and the rest is flat. Under full pressure the rest for a step's work is about
what it was, so a cluster with no slack gains much less. None of this has been run on many machines. The benchmark's
own retirement is mostly slow start and 1,024 nearly empty shards a table: its objects were through in about 20 s, and the
directory was not in 42 s.

## Claims on a dark cluster

Each retry asked all five directory copies again, and each `STRANDED` claim asked every seat, which confirmed its
answer with its backups. Now a retry asks only the seat that blocked it, and a survey needs no confirming. Surveys also
have an allowance like the scouts', and `DeadEndTest`'s rush of 600 claims sends under a third of its 1,800 errands.
At first a survey past the allowance was dropped, so a move that the directory had missed was called `STRANDED` in a
rush, and always once a survey cost more than the allowance could hold. That saved load by giving a wrong answer. Now
the survey waits in line (`move.Detours`) and the claim is `UNAVAILABLE` meanwhile. Each name still costs one survey, at
the same rate. The line runs by itself, since handing out turns only to claims that come back favours the impatient.

## Cold code

In the add, which hands nothing over, each host linked about 100 classes and lambdas on its core thread, and as
many again in its first handover. The ahead-of-time cache's rehearsal now does both, which leaves 5 and 50. Each
change also had every leader plan all its shards, about 20 ms, though no rule had changed.

That left the optimising compiler. It compiles only the branches and types that it has seen, and a retirement
brings new ones to code that is inlined everywhere: `Async.step`, the builders of `Errand` and `Head`, `Leader.advance`,
`Map.computeIfAbsent`. The thread then runs profiling code until the compiler has caught up.

| Tried | Result |
|---|---|
| `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` | Halves the compiling. But lambdas are then allocated through a native call, and the JVM's own share of the core thread went from 2% to 11% |
| The compilers at the lowest priority | No gain: 4.3 times steady on the quiet machine, which has idle cores |
| **A rehearsal under load** | The cache keeps the profiles of hot code, so the rare branches are compiled in from the start. Traps in the first 5 s fell from 45 a host to 22, and methods compiled again with profiling from 105 to 50 |

Those counts are from different labs, of 18 and 6 hosts. The rehearsal also gave 9% more cycles for each core in two
alternating pairs (22,100 and 20,600 against 20,300 and 18,900), and a flat-out p99 of 55 and 70 ms against 109 and 118.
It costs a longer first start, 71 s on two cores, and up to 11 MiB of a fresh host's memory.

`BulkHandover` also went through every shard and duty each second, which held a cold thread for up to 54 ms. It now
does so once for a new duty, in slices.

## On real hosts

The scenario of `bench/run --quick --only change`, on a quiet 32-core virtual machine. The rows were run at
different times, and steady p99 varied from 8 to 22 ms.

| | Worst 5 s of the retirement, over steady | The same for an add | Retire to grant, s |
|---|---|---|---|
| Paced by bytes | 3.5, 6.2, 6.4 | 1.2, 1.5, 2.0 | 1.07 to 1.15 |
| Bundles and the rehearsal | 1.7, 2.2, 2.3, 3.2 | 1.2, 1.2, 1.4, 1.6 | 0.51 to 0.62 |
| And no planning again | 1.9, 2.4 | 1.0, 1.1 | 0.55, 0.68 |

The last row's machine was less quiet, with a steady p99 of 12 and 22 ms, which flatters a ratio. There one run of
`outage` gave 1.8 while the cluster was dark and 1.8 in its retirement; it had been 1.4 and 4.3. No run evicted an owner.

An earlier run with the first compiler tier only gave 3.8, from one stall of all hosts 16 s in; the machine was short of
processors during it.

## One cause at a time

[The script](../experiments/change-causes/README.md) plays the benchmark's scenario. Each row is one run on a quiet 32-core virtual
machine, and gives the worst 5 s over the steady p99. With no event at all that was 1.01 to 1.35, and the steady p99 itself
varied twofold, so only large differences count. "Touched" is `-Xms768m -XX:+AlwaysPreTouch`.

| Build | Run | Steady, ms | All that stay | The heir | The others |
|---|---|---|---|---|---|
| `3c4fd6c` | A retirement | 18.0 | 2.06 | 4.19 | 1.51 |
| | A second one in the same processes | 18.0 | 1.04 | 2.60 | 0.95 |
| | A retirement, with compilers at the lowest priority | 8.0 | 4.34 | 8.61 | 2.61 |
| | The players move, and nothing is retired | 14.7 | 0.61 | 0.42 | 0.70 |
| | Dark; then retired | 8.6 | 2.54; 1.60 | 1.85; 2.01 | 2.67; 1.48 |
| `d9eca54`, the new pace | A retirement | 17.7 | 2.09 | 3.48 | 1.23 |
| | No huge pages | 9.3 | 2.86 | 3.81 | 2.15 |
| | Touched | 10.4 | 2.24 | 2.99 | 2.01 |
| | Touched; a second one, amid the first's handover | 10.4 | 1.83 | 2.57 | 1.66 |
| | Touched; a lab command that changes nothing | 9.0 | 1.16 | 1.00 | 1.19 |
| | Touched; dark; then retired | 9.0 | 1.13; 1.31 | 1.27; 1.43 | 1.12; 1.38 |
| And a first rehearsal under load | Touched | 9.8 | **1.15** | 2.26 | 0.95 |

The final rehearsal was run only on five shared cores, as six single hosts at 1,000 activations a second:

| Build | Run | Steady, ms | All that stay | The heir | The others |
|---|---|---|---|---|---|
| `3c4fd6c` | A retirement, twice | 6.7, 7.4 | 2.41, 1.56 | 2.09, 2.15 | 2.51, 1.41 |
| | Dark; then retired | 6.8 | 1.35; 1.24 | 1.12; 1.22 | 1.36; 1.24 |
| `50c9317` | A retirement, twice | 6.2, 8.6 | 2.09, 1.51 | 2.20, 2.05 | 1.84, 1.29 |
| | Touched | 5.4 | 2.44 | 2.95 | 2.40 |
| | Touched; compilers on a core of their own | 4.2 | 1.53 | 2.08 | 1.43 |
| | Touched; the first compiler tier only | 4.0 | 1.69 | 1.86 | 1.61 |
| | Touched; no players move | 4.3 | 1.23 | 1.23 | 1.19 |
| | Dark; then retired | 5.8 | 2.91; 1.39 | 3.02; 2.67 | 3.14; 1.29 |
| | A lab command that changes nothing; then dark | 8.0 | 0.95; 1.04 | 1.27; 1.03 | 0.96; 1.00 |

What the runs show:

- **Cold code was the largest cause on the quiet machine.** In the first seconds the core threads' work went from 6 cores to 9, and with the
  rehearsal from 5.5 to 7.4. The machine was never more than two thirds busy.
- **On five cores the compilers compete for processors,** and the new build is no better than the old beyond the noise. The core
  threads' wait for one rose about fivefold in a retirement, and less than half as far with the compilers set apart.
- **The heir still about doubles, and it takes both the retirement and the players.** Either alone left it near steady. It has half
  as many players again, and each first activation of theirs is a look-up, a handover and a move. Dropping the
  look-up's four remote calls or the new hint was not tried.
- **The rise while dark is one second, that of the cut, and mostly the lab's own.** `lab cut` starts a JVM and calls every host. A
  command that changes nothing gave that second a p99 of 20 ms on the quiet machine and 23 on five cores, against 15 and 17 for the cut that followed.
- **A heap that grows stalls its thread.** The first touch of a huge page took about 7 ms on these machines, in whatever task
  came to it, and a retirement's garbage brings many. Touching the heap first removed those stalls, but not the ratio, as the steady p99 has them too.

So 1.2 was met once, for all clusters together, with a touched heap, and is not shown for the defaults or for the heir alone.

## An audit that missed its 30 s

At `dd9c884`, seed 9405 of the audit's `handover` part left 5 of 950 objects refused as `OVERLOADED` at 30 s; all were
served by 42 s. Its twelve hosts had two cores, not their usual four. On four, two other seeds took 15 s. Want of CPU is a guess:
neither that seed on four cores nor the code before the new pace on two was run, and nothing was changed.
