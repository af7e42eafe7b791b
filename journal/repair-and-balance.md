# Repair, drains and balance

## A substitute at once, a copy in a minute

Waiting for a lost host refuses writes; copying at once turns every restart into a rebuild of the
host. So the two are separate. The substitute is placed at once and counts for new writes, while its
copying waits a minute. A host that returns is priced below an unfinished substitute, so the ordinary
search gives it its replicas back.

The first version still copied on each return: 712 KB were written in a test where the host's whole
share was 480 KB. Placing the host back lifted the wait a moment before the new term dropped the
substitute. A host now reserves only for shards that are placed on it.

## Even out before copying

Substitutes are chosen one shard at a time, and the early ones cannot know which hosts the later ones
must have. The balancer then paid for that with real copies: 26 moves for 24 lost replicas in a
five-rack cluster. The planner now revises its choices twice before it commits any, and that case is
within 25.

## Uneven racks

With 60 hosts in racks of 24, 16, 10, 6 and 4, the small racks must carry more, and the balancer
searched in vain for every replica on them, at every plan. At 16,384 shards a class:

| | Turn of the planner | Moved over the minimum, losing a rack |
|---|---|---|
| At first | 220 to 520 ms | 1.25 |
| Remember which kinds of replica cannot move; leave the last 3% of imbalance; one large table a turn | 100 to 240 ms | 1.18 |

Both are still more than we want. A turn reads the whole shard map, though
[no longer on the leader's thread](#planning-off-the-thread). Keeping loads between turns was not built.

## A drain is a wish, not a rule

We first let a drained host keep what could go nowhere else, but take nothing. Seeded runs with
random drains failed 60 times in 800: in a cluster that needed the host, any blip took a replica off it
for good, and writes were refused with every host healthy. A drained host is now the dearest choice,
and still a choice.

Two drained hosts then cost the same. So when a second drain stalled, the balancer spread its replicas over the rack
that had been drained before it. Evenness is now no reason to give such a host a replica (`DrainTest`).

## A late host with no stand-in

On the first real lab, three cold hosts opening 3,072 shards were late enough to be accused. With no
fourth host, the planner placed every shard on the other two, twice, and then spent 5 s evening out
primaries. It now leaves a placement alone for a minute while all that is missing is a host that is up
but late.

## One planner, reports anywhere

Every host already has the shard map, the roster and the rules. Only health and disk readings are the
leader's alone. So a report fetches just those, and is worked out on the host that was asked, by the
planner's own code: a dry run is a plan that is not committed.

## Planning off the thread

A turn held the leader's thread for 11 to 19 ms when it had little to do, and for 45 to 95 ms just after an election
(eight hosts on five shared cores, 3,072 shards). Shorter slices would have cost a commit each. At 240 hosts a lost rack
already took four for each table, so the wait for a substitute lapsed and shards got two terms.

A turn is a pure function of a snapshot, so it now runs on another thread, and takes a lost rack in one pass. The wait for
a substitute counts more slowly meanwhile. In the simulator a turn takes up to 50 ms, so seeds meet stale plans.

The issuer of terms also looked at all 3,072 shards five times in the first 1.3 s, for 184 ms in all. It now looks only at
those of hosts that have changed. A draft whose new hosts are already the lightest is no longer revised.

The leader's rack was lost at 1,250 activations a second, and drained 6 s later so that copying began. Eight hosts and the load
shared five cores, so these are slower than [on a quiet machine](performance-of-0.2.md#placement-and-repair). Runs alternated,
and the later code also has other speed work.

| | `3c4fd6c` | With these changes, and [paced copying](repair-at-peak.md) |
|---|---|---|
| Slowest write, killed | 2.41 and 2.47 s | 1.34 and 1.58 s |
| Slowest write, frozen | 2.75 and 3.18 s | 2.36 and 2.46 s |
| p99 of the copying's worst second | 152, 162, 102 and 224 ms | 69, 54, 115 and 102 ms |

In a profile of the seconds round a kill, the optimising compiler took more CPU than all the core threads, and the planner a fiftieth
of what they did. Whether the compiler causes the rest of the wait was not tried.

## Slow hosts

A large cluster waits for its slowest machine. [One remedy](../experiments/slow-hosts/README.md) moves primaries off a host that
stays saturated, which copies nothing. It cannot flap, since relief alone never undoes it.

Four hosts had a core each, and one shared its core with two busy loops. Each figure is one run, on a shared machine.

| Offered a second | Refused, as it is | With the patch |
|---|---|---|
| 9,000, for 75 s | 81,800 | 91,800 |
| 10,000, for 60 s | 122,400 | 106,400 |

It picked the right host each time, and no other. In the second run the refusals ended after 45 s, at 30% of its primaries, and
without it they went on. In the first the host was still saturated at 20%, as it remained a backup of most shards. With one
busy loop it kept up unaided. That is no clear gain, so it was left out.
