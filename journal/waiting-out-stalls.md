# Stalls that pass earn no verdict where they are usual

## The problem

[The budget](one-score.md) bounds verdicts of slowness, and silence was exempt: half a second for a host, and about 0.2 s for a rack. On rented machines with a third of their time stolen, such silences are ordinary.
Among 450 hosts, 117 were set aside before any load but an import, 57 of them for silence. In a group of 15 clusters, where each rack was one machine, 200 were.
One rack of eight was left during an import, and all eight had proved themselves 5 s later. Each verdict copies shards, and in a crowded lab even one raised the p99 from 40 ms to 600 for two seconds.

Hosts also came back too easily. One that is idle passes its probes on a starved machine, so 170 hosts had 261 verdicts, of which about 50 were a frozen rack's.

## What changed

| Case | Silence that it takes | Before |
|---|---|---|
| A host, while the budget is overdrawn, repair is slow or hosts are overloaded | 1.2 s | 0.6 |
| A rack, while hosts are overloaded | 0.6 | 0.2 |
| A rack that has stalled and gone on in the last five minutes | 1.2 | 0.2 |
| Any other rack | 0.2 | 0.2 |

While the budget is overdrawn, a host must keep up for 48 s in place of 3, as after two relapses. Beyond eight trials the leader probes each less often, so it sends at most 160 probes a second.

**The price** is that a real outage in those cases is noticed up to a second later, which is about when heartbeats would notice it. A killed process is still found at once.

| Option | Against |
|---|---|
| Be patient with every rack while the budget is overdrawn | In a large cluster it always is, and there a rack is several machines, which do not stall together |
| Remember each rack in which any host stalled | The same |
| Be patient with a host only while the budget is overdrawn | Tried. An import does not overdraw it, and that is when most came |

The first version still set a stalling rack aside. Its hosts answered the second hearing, and the complaints of their silence then passed for a broken link. An answer now dismisses them.

## Measured

Seventy hosts on five machines, one run each, with an earlier version of this and [a lower priority for the compiler](silent-rack.md): no verdict without a fault, with 7% of the time stolen.
Two runs without it had 4 verdicts at 3% and 21 at 12%. Three seeds of twenty wandering hosts gave the same figures with and without it. No test covers the longer proof or the slower probes.
