# Overload

## The problem

The only limits were 100,000 open calls and the size of the uncommitted tails. Both fall on any call,
so a host spent itself on activations and then refused their writes. And the queue was out of sight,
in socket buffers, where renewals wait in line with everything else.

## Options

| Signal | |
|---|---|
| How late a link to a backup is | A dead peer looks the same. Activations that would have waited out a failover would be refused |
| The least commit time of late, as in CoDel | Ignores a dead peer, but cannot see calls that are still in a socket |
| **Read everything, and queue it in the core** | The wait can be seen, and the order chosen |

Only the last was built. At first `gateway.Intake` started 256 calls at a time, owners first, and refused an
activation that had waited 250 ms. When the queue was at the disks instead, activations were refused
once a third of the host's allowance of uncommitted changes was used. [Hosts](../docs/hosts.md#overload) has today's rules.
The intake sets no timer until a slice
is spent, so at low load it costs a counter.

## Result

Three hosts on a quiet 32-core virtual machine, which sustained about 27,000 activations a second of
the standard workload before the change. Offered 75,000 a second for 10 s, one run each. The second
run also has the changes of [the slowest requests](speed-tail.md).

| | Before | After |
|---|---|---|
| Granted a second, over all 10 s | 20,600 | 25,400 |
| The same, without the first two seconds | 3,000 to 19,000 | 18,000 to 30,000 |
| Objects lost by their owners, as a write's outcome stayed unknown | 9,921 | 0 |
| Writes and releases that failed | 14,164 | 0 |
| Activations that failed as `UNAVAILABLE` or `UNKNOWN` | 65,206 | 0 |

Seconds count by when a call was due. The first second admits too many (46,000), because a hold's
writes come up to 2 s after its activation, and the second pays for it (15,000).

The queues are bounded in practice too: with a 512 MiB heap and three times more offered than served,
one host's live heap was 79 MB.

On a machine whose processors and disk were oversubscribed more than twice by other work, with
collection pauses of up to 300 ms, sessions did end under load. What held their renewals up was not
found.

## Large states

160 owners that each wrote 4 MiB as fast as they could brought four hosts with 512 MiB heaps down: 2
activations a second, sessions ended, and three hosts out of memory. A heap of 4 GiB only stopped the
crashes. Three causes fed each other:

| Cause | Change |
|---|---|
| A batch unanswered for 200 ms was sent again, and again at 400, though it was only large | The wait grows with its size |
| A host took on 64 MiB of large writes, more than its backups could sync before they seemed late | 16 MiB, and as much for grants |
| A client's renewals queued in the socket behind its writes | It keeps 4 MiB of large writes unanswered for each host, and holds the rest back |

With all three, and the small heaps: 41 cycles a second, nothing refused and no host replaced (one
run each, on a busy machine). They were not measured apart.

## Is the slice why cycles fell?

Cycles per core ended about 16% below `baseline`, and slices of 256 calls were the first suspect, since
they make smaller batches. Side by side on a busy machine, twice, with the cores swapped:

| Slice | Cycles a core-second | Activation p99, flat out |
|---|---|---|
| 256 | 17,300; 15,100 | 78; 102 ms |
| 2,048 | 19,000; 15,500 | 65; 87 ms |

That is 2 to 10%, less than the two rounds differ by, and a longer slice holds up renewals for longer.
It stayed at 256 then. A [finer measurement](speed-cycles.md) later favoured 128, and found another cause.

## Refusing at the door

The benchmark's 69% was mostly its slow recovery, since the calm seconds at half load count until the p99 is
normal. But the burst had a waste too. Hosts shed about as many calls as they served, each after
250 ms in the queue, by when it had left the cache and been copied by the collector. So once a host has
shed for waiting, a wait of 25 ms is enough to refuse new activations as they come, until there has been no
such wait for 250 ms. A lone pause is still ridden out.

| Single runs, with the other speed work between them | Before | After |
|---|---|---|
| Busy machine, 37,500 a second offered: granted in the burst | 15,100; 14,400 | 16,500 |
| The same: seconds until normal | 5; 3 | 3 |
| Quiet machine: granted in the burst | 23,900 of 80,000 | 29,100 of 66,400 |

In the last run the greatest load was 26,600, so the burst was served at 109%. **The goal was still missed, at
78% and 11 s.** The queues were gone within two seconds, when the p99 was 36 ms, but it then stayed at 100 to 290 ms
for eight more. The collector's longest pause in them was 12 ms, and the hosts used less CPU than before the
burst. No sweep had finished in the burst's last six seconds, and one finished in each of these. So the likely
cause is the one disk, while three stores catch up and delete their surplus files. That was not confirmed.

The first second of a burst still admits twice the capacity, and owners' calls then queue for up to a second,
with collection pauses of up to 80 ms. Preventing that means refusing activations while the thread has time for
them, on a guess at their future writes. It was not built.

## Is the slow recovery the disk?

The guess was that three stores catch up on one disk after the burst. With all data on tmpfs, two runs on a quiet
machine still took 9 and 8 s to be normal, against 11 s on disk on another machine, and served 74% and 66%. The two
runs on disk that alternated with them were cut off by too short a time limit. The sweeps' use of the core's thread
had not been ruled out.

## Following the slow seconds

A throwaway build printed, for each second, what every thread, queue, sweep, sync and collection did. A quiet machine,
31,000 a second as the greatest load, and **two bursts on the same hosts**:

| | First burst | Second |
|---|---|---|
| Granted in its first second | 46,900 | 58,200 |
| Longest write in its first two seconds | 97 ms | 41 ms |
| Most changes uncommitted on a host | 18,900 | 1,800, and 7,500 in its last second |
| Most collections a second, three hosts; the longest | 21; 86 ms | 2; 7 ms |
| Longest write | 2.0 s | 0.27 s |
| Longest sync afterwards | 463 ms | 47 ms |
| p99 of the 6th to 12th seconds after | 110 to 2,770 ms | 7 to 53 ms |
| Share served | 74% | 109% |

The calls were the same, but the second found the files, and the memory, that the first had made the hosts take. So:

1. A sweep takes at most 256 KiB a turn, and turns are long in a burst. It fell behind, the spare files ran out, and
   the log grew new ones. Syncs went from 7 ms at worst to 100.
2. The queue moved from the intake to the disks, where activations were let in until 11,000 changes waited. Each
   collection copied all of those, which slowed the hosts further.
3. The queues were gone four seconds after the burst. Then the sweeps caught up, and each host deleted its surplus files at once.
   On a file system mounted with `discard`, syncs then stalled for 200 to 460 ms.

The third step is read from when the stalls came, and from their going once files were deleted one a second. The tmpfs runs
were not repeated. They would have had the second step: on tmpfs, two cores showed the same 11,000 changes and pauses of
200 ms in a first burst, and neither in the second. So clearing the disk of blame was only half right.

Now a host that has had to shed keeps its queues short for as long as the rush lasts: 2,000 changes. Surplus files go one
a second. [Sweeps became cheaper](speed-tail.md) meanwhile, and the three changes were not measured apart. The benchmark's procedure,
with the same instruments, twice on a quiet machine:

| Greatest load found | Share served | Normal after | Worst p99 of the next ten seconds | Write p99 |
|---|---|---|---|---|
| 26,600 | 129% | 1 s | 8 ms | 132 ms |
| 36,000 | 94% | 1 s | 12 ms | 124 ms |

The first search ended low, which flatters its share; both bursts were served at about 36,000 a second. On two cores of a busy
machine, at a fixed 16,000, alternating: 87% and 64% before, 94% and 70% after. Recovery took 2 s twice before, and 1 and 5 s after, but
"normal" was 99 and 541 ms before, and 45 and 50 after.

Wrong guesses:

- **That the first second admits too much.** The second burst admitted more, and no write took over 41 ms for it. An idle thread
  still refuses nothing.
- **Clients' repeats.** They had ended two seconds after the burst.
- **Sweeps paying their debt on the core's thread.** They took 19 to 32% of it afterwards, and 27 to 33% before.
- **The generator.** It was at most 40 ms late. With a single thread, as `bench/run` gives it on five cores, it does
  fall 7 s behind, and the benchmark then measures nothing else.

## Owners first, only when it matters

Flat out, the activation p99 was over three times `baseline`'s. In a closed loop all 4,000 calls queue at whichever host is
slowest, and with owners always first an activation took the queueing of its whole cycle. One run each; the two groups are
of different machines and commits. p99 in ms:

| Order | Activation | Write | Whole cycle | Cycles a second |
|---|---|---|---|---|
| Owners first | 141 | 23 | 170 | 74,400 |
| **As they came** | 57 | 57 | 162 | 68,700 |
| Activations first, until an owner has waited 50 ms | 64 | 68 | 187 | 72,800 |
| Owners first | 109 | 21 | 130 | 86,900 |
| **As they came** | 37 | 38 | 108 | 93,100 |

So the wait is moved, not removed. A player waits for an activation and seldom for a save, so calls now start in order.
Owners still go first once they have waited 100 ms, and in a rush.

## A refused write keeps its object

A write that is refused costs nothing, but one that goes unanswered to the end costs the object. Owners' calls were
never refused for waiting, and the limits on uncommitted changes were counts, which a slow replica turns into many seconds.

Four hosts at 5,000 activations a second, with 20,000 residents that save every 5 s, and a fault of 22 s. A host was slowed by
stopping and continuing it, and a disk by a delay in a throwaway build. Objects lost, one run each:

| | Before | Limits in time | And no last-moment repeat | All |
|---|---|---|---|---|
| One host runs 5% of the time | 1,364 | 0 | | |
| 2% of the time | | | 0 | |
| 5%, and clients ignore their routes | 680 | 19 | 0 | |
| One disk takes 6 MB/s | 0 | | | 0 |
| Every disk does | 22,539 | 1,041 | 2,848 | 0, twice |

| Change | Why |
|---|---|
| An owner's call waits at most 1 s for the thread | It had waited 13 s |
| `shard.Arrears` keeps, for each member's host, the work that it owes and its pace. Activations are refused at an expected 250 ms, and owners at 1 s | By link, so that one slow host does not close the other shards. By answers, so that a dead host refuses nothing |
| A client sends no refused write again in the last 5 s | The attempt timed out with the call, and so was unknown. Clients of 0.1.0 still do that |
| A repeat after an unknown attempt says so, and goes first | It had been refused like any other. With this, 180 were lost |
| A host whose own disk is behind calls no other late | The four replaced each other in turn, and each change of terms made writes unknown |
| A sweep that owes nothing queues 256 KiB at most | It ran at 16 MB/s whatever the disk could take |

Real processes found only the first faults. `SlowReplicasTest`, on a simulated disk with a bandwidth, lost most of its objects to the first
version: the pace was taken from a batch's sending, which counts a sync already under way and doubles it; and it was forgotten
whenever the host had caught up, so that the repeats flooded in.
One seed in 30 then still lost 297 of 1,500: two full syncs in a row kept the slow host quiet for 2 s, and it was given up with no substitute.
A host that is known to be slow now gets 4 s, and all 30 pass.

The price: with one slow disk and a spare host, 8% of the run's activations were refused, where all had waited up to about 2 s. A disk that
takes 4 s over one batch, or 2 s with no warning, counts as stuck and its host is replaced. With no rack to spare, writes that were under way then still cost their objects.
