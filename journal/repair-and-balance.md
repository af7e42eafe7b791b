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

Both are still more than we want. A turn reads the whole shard map; keeping loads between turns is the
next step.

## A drain is a wish, not a rule

We first let a drained host keep what could go nowhere else, but take nothing. Seeded runs with
random drains failed 60 times in 800: in a cluster that needed the host, any blip took a replica off it
for good, and writes were refused with every host healthy. A drained host is now the dearest choice,
and still a choice.

## A late host with no stand-in

On the first real lab, three cold hosts opening 3,072 shards were late enough to be accused. With no
fourth host, the planner placed every shard on the other two, twice, and then spent 5 s evening out
primaries. It now leaves a placement alone for a minute while all that is missing is a host that is up
but late.

## One planner, reports anywhere

Every host already has the shard map, the roster and the rules. Only health and disk readings are the
leader's alone. So a report fetches just those, and is worked out on the host that was asked, by the
planner's own code: a dry run is a plan that is not committed.
