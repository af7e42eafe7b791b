# Whom to blame for a late batch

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
  or stuck (2 s), and a cluster with no spare host heeds only the second.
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

Not tried: warming the planner on voters, holding its follow-ups while terms open, and sparing a new leader
from blame for the lateness that its own work causes. That blame came in both runs with a frozen rack.
