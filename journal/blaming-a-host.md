# Whom to blame for a late batch

[One judge](judging-hosts.md) has since taken over, with shorter waits. The leader still tries an accused host itself.

## The problem

Waiting for a lease to run out would stop writes for over 5 s, so hosts complain after 500 ms. But a
half-connected host complains of everyone, a host that was paused finds everyone late, and a loaded
cluster is late everywhere. Replacing the wrong host costs a term for each of its shards.

## Options

| Option | Why not |
|---|---|
| Believe each complaint | One half-connected host empties the cluster |
| Blame the host in most complaints | When a rack dies each healthy host complains of all of it, and so looks like the common factor, unless the leader waits to hear from the rest |
| The leader tries the accused first, and counts complaints only among hosts that answer | Built. A dead process costs one refused connection, and a silent one 400 ms more |

The first two were ruled out by reasoning. Waits are counted in ticks of 100 ms and not read from the
clock, so a pause of the waiting host adds one tick however long it was.

## Figures

From the fault until every shard has acknowledged a write. Simulated: six hosts with 256 replicas each,
0.5 ms round trips, 0.4 ms syncs, and no CPU cost.

| Fault | Time |
|---|---|
| A host is killed | 11 ms |
| Two are, one the controller's leader | 57 ms |
| A host goes silent, or its disk sticks | 0.91 s |
| Two go silent, one the leader | 1.61 s |

On four real processes with 2,304 replicas each, at 1,000 activations a second on a busy shared machine,
the slowest write took 0.88 s across a kill and 1.50 s across a pause (one run). After the kill the terms
were issued within 150 ms, so most of the time went on starting 2,304 of them. With the changes
below, a second run gave 0.78 s and 1.35 s.

## What was wrong at first

- On cold processes short of cores, opening 3,072 shards in one go kept a host's thread busy for over
  500 ms. Healthy hosts were blamed, and a three-host cluster refused writes. Terms now start 128 at a
  time, and seven cold hosts on two cores then opened theirs with nobody blamed.
- Blame only helps if there is a substitute. Giving the accused longer to answer was tried first, and a
  steadily slow host was still blamed as the common factor. Complaints now say whether a batch is late
  or stuck (2 s), and a cluster with no spare host heeds only the second. A host that is known to be slow later
  [got 4 s](speed-overload.md#a-refused-write-keeps-its-object).
- Each finished copy was reported to the controller at once, so a repair cost a commit or two per shard.
  Those reports now gather for 200 ms.

## Losing the leader's rack, on real processes

The simulator met the goals of 1 s and 2 s. Real hosts under load took 1.8 s after a kill and 4.1 s after
a freeze, because there a term costs CPU, and the logs showed far more terms than shards.

- The new leader planned on the first death that it saw. The best substitute for a host is its rack-mate,
  which was dead too, so those shards were placed twice. It now tries every host first, which takes a
  refused connection after a kill and 400 ms after a freeze. Nobody is blamed sooner than before.
- The 300 ms wait for a substitute ran on the clock, on the thread that the planner was using. It ran out
  between the planner's turns, and shards got a short-handed term before their real one. It is now ten ticks.

Eight hosts, 2,304 shards to mend, 4,000 activations a second. The machine had two to three times as much
work as cores, so the counts can be compared and the times cannot.

| Fault | Terms in the first response, before | After | Slowest write, before | After |
|---|---|---|---|---|
| Killed | 3,895 | 2,304 in each of three runs | 3.5 s | 3.1 s; 4.4 s and 2.7 s while profiled |
| Frozen | Over 8,000, with the leader blaming itself | 2,304, and more once it had blamed itself | 7.6 s | 9.7 s |

What is left, in the last run after a kill:

| Until | Step |
|---|---|
| 0.12 s | The election; 1.0 to 1.1 s after a freeze |
| 0.40 s | Both hosts are found gone |
| 0.76 s | The planner's first turn: 298 ms, against 32 ms for the second. A new leader has never run that code |
| 1.27 s | Two more turns, and the issue of terms |
| 2.0 s | Terms open. Each report takes up to a few hundred ms to commit, and the planner, still following up, has a third of the leader's thread |
| 2.7 s | The slowest write. Not traced; the client's back-off is up to 0.5 s by then |

In both runs with a frozen rack the new leader blamed itself. [Grace](busy-or-slow.md) ended that.

## Getting the leader's thread back

Timing each step on the leader showed that most of its work found nothing to do.

| Found | Change |
|---|---|
| Four reviews of all 3,072 shards before the first plan, 150 ms | None during the roll call, and a short cut for a shard whose term plainly stands |
| Follow-up plans back to back, 30 to 100 ms each, while every commit waited for them | They wait while many shards are under way and the map is changing |
| Each host sorted all its waiting copies at every change: 13% of all hosts' threads | A queue, refilled four times a second |
| Calls were refused, came back, and were backing off when their shard opened | They wait at the host for up to 1 s |
| 400 ms for a silent rack-mate that had been silent through the election | 200 ms |
| The directory was planned first | Last |

Eight hosts at 8,000 activations a second on a quiet 32-core machine, two runs each, before the last of
those changes. The figures before are the benchmark's, from an earlier day.

| Slowest write | Before | After | Leader elected | Terms issued | Terms open |
|---|---|---|---|---|---|
| Killed | 1.8 s | 0.91 and 1.00 s | 0.1 s | 0.6 s | 0.9 s |
| Frozen | 4.1 s | 2.02 and 2.26 s | 1.0 s | 1.6 to 1.7 s | 2.0 to 2.1 s |

Half of the frozen case is the election's timeout. It was left at 1 s, since a shorter one deposes more leaders
that have only stalled. At first a call waited for any shard without a primary; in a lasting outage that turned
`UNAVAILABLE` into `UNKNOWN` at the client's deadline, so it waits only just after a change of the roster.

**Lowering the compiler's priority did nothing.** On five cores its threads took half the machine after a
kill, but in a lab each host has its own scheduling group, so the priority only ranks a host against itself.

## The p99 during repair

It still missed 1.5 times steady. On the quiet machine the three seconds of copying had p99s of 19 to 64 ms,
against about 8. On five cores at 1,250 activations a second, with the wait for the lost hosts cut to 15 s:

| | p99 of the first second | Of the following ones |
|---|---|---|
| As it was, two runs | 168 and 196 ms | 22 to 83 ms, for 2 or 3 s |
| Starting at an eighth of the pace, one run | 176 ms | 14 to 52 ms, for 8 s. Dropped |
| A drain in the rehearsal for the ahead-of-time cache, two runs | 114 and 129 ms | 11 to 41 ms. Kept |

So the pace is not the cause. The worst second is the first, when the leader plans three tables, at 20 ms each,
and every host runs the copying code for the first time.

Planning has since [left the leader's thread](repair-and-balance.md#planning-off-the-thread). With many objects the pace
does matter, and [copying gives way to clients](repair-at-peak.md).
