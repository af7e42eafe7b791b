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

Only the last was built. `gateway.Intake` starts 256 calls at a time, owners first, and refuses an
activation that has waited 250 ms. When the queue is at the disks instead, activations are refused
once a third of the host's allowance of uncommitted changes is used. It sets no timer until a slice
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

In the last run the greatest load was 26,600, so the burst was served at 109%. **The goal is still missed, at
78% and 11 s.** The queues were gone within two seconds, when the p99 was 36 ms, but it then stayed at 100 to 290 ms
for eight more. The collector's longest pause in them was 12 ms, and the hosts used less CPU than before the
burst. No sweep had finished in the burst's last six seconds, and one finished in each of these. So the likely
cause is the one disk, while three stores catch up and delete their surplus files. That was not confirmed.

The first second of a burst still admits twice the capacity, and owners' calls then queue for up to a second,
with collection pauses of up to 80 ms. Preventing that means refusing activations while the thread has time for
them, on a guess at their future writes. It was not built.

## The slow recovery is not the disk

The guess was that three stores catch up on one disk after the burst. With all data on tmpfs, two runs on a quiet
machine still took 9 and 8 s to be normal, against 11 s on disk on another machine, and served 74% and 66%. The two
runs on disk that alternated with them were cut off by too short a time limit. The sweeps' use of the core's thread
has not been ruled out.
