# Pacing handover

## The problem

Bulk handover should stay behind clients. At 3,000 real hosts it did not: a retirement took the other
clusters' local p99 from 33 ms to 3.2 s, or 6.8 s for a dark cluster, and two small clusters lost their
sessions. At 18 hosts the worst 5 s were 3.5 to 6.4 times steady.

## What was tried first

**No limit but rests.** A host swept eight shards at a time, 16 records in each. The audit retired a cluster
that held 83 objects of 1 MiB: all were under way at once, healthy hosts looked late and were replaced, and
full service took 68 s.

**By bytes, at the sender:** 8 MiB a second. That limit remains. It does not cover claims, which fetch their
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
12 s, now 3. A `STRANDED` claim still asks them once.

## The design

[Between clusters](../docs/between-clusters.md#background-work) has the rules.

- **Carrying a name needs no prepare**, since its value is already chosen. Storing it as decided would have been
  simpler, but a host of the first release takes one decided copy to mean that a majority has it. So a bit of the
  ballot marks it, and the acceptor's rules and the disk format stay as they were.
- **Bundles, not a second protocol.** Shipping sealed shards whole would have repeated the rules of handover in
  a second form. A bundle is the same errands, so the rules stand once. A host that does not know bundles does
  the first errand, and the rest are sent again singly.
- **The receiver sets the pace**, since only it knows how many send to it. `QuietHandoverTest` holds a small
  cluster's hosts under 300 messages a second, whether the retired cluster has 12 hosts or 48.
- **The pace rises with backlog.** At first it rose with time, and the clearing up, which came later, began at full speed.

The price is time. Four single hosts with 120,000 names had inherited 27,800 objects after 121 s and carried all
the names after 258 s, using 4.5% of a core each (one run, on a busy machine).

## Cold code

In the add, which hands nothing over, each host linked about 100 classes and lambdas on its core thread, and as
many again in its first handover. The ahead-of-time cache's rehearsal now does both, which leaves 5 and 50. Each
change also had every leader plan all its shards, about 20 ms, though no rule had changed.

The optimising compiler throws away about 80 assumptions in each host at a retirement, and across 18 hosts it
then uses 5 cores for several seconds. `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` left 13. But the
retirement was 2.4 and 2.0 times steady with them, and 2.2 and 3.2 without, so they were left out.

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

The goal of 1.2 is missed. What is left lies in the first 5 s, when the sweeps have hardly begun: the second in
which the configuration spreads, and then a fifth of all players arriving at the heir. Each of their first
activations is a look-up, a handover and a move, and the hosts' core threads work 40% more, on code that is
being compiled again. After 10 s the p99 is near its steady value, with the handover still going on.
