# Pacing handover

## The problem

Bulk handover should stay behind clients. At first a host swept eight shards at a time, 16 records in
each, with rests. The audit retired a cluster that held 83 objects of 1 MiB: all were under way at once,
healthy hosts looked late and were replaced, and that added more copying. Full service took 68 s.

## By bytes

A host now moves 8 MiB a second, with 1 MiB under way. That was not the whole cure, because claims fetch
their objects outside the limit. With 32 claimants on 96 such objects, on a machine with twice as much
work as cores and with encryption slowed by `-XX:TieredStopAtLevel=1`, five runs took 26 to 73 s and
replaced 4 to 23 hosts. With the usual compiler two took 7 and 22 s. The runs were at different commits.

## By calls as well

Small records and directory names are still limited only by round trips, and deciding a name again takes
four rounds among five clusters. That was the guess at why a retirement multiplies the others' p99. The
first try capped them. `bench/run --quick --only change`, three runs
each in turn, on a quiet 32-core virtual machine:

| | Worst 5 s of the retirement, over steady | The same for an add | Retire to grant, s |
|---|---|---|---|
| **By bytes** | 3.5, 6.2, 6.4 | 1.2, 1.5, 2.0 | 1.11, 1.15, 1.07 |
| By calls too | 3.2, 4.4, 6.2 | 1.1, 1.6, 1.9 | 1.23, 1.09, 1.36 |

The ranges overlap, so the guess is not borne out, and the cap would make a small cluster's handover take
many times longer. It was left out. The cost may lie instead in the retired cluster's players all
arriving at the heir, or in code that runs for the first time. Neither was measured.

At 3,000 hosts the sweeps of all hosts add up, which a limit for each cluster would address. That was not
tried.
