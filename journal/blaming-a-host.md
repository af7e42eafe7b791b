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
